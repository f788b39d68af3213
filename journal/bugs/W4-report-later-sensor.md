# W4: adding a sensor changed earlier reports

**Found by.** A model that tested the clients.

**Symptom.** Yesterday's complete report showed 120 of 240 samples missing.

**Cause.** An added sensor has no `valid_from`, which the report read as always installed. An id
that is added again begins where it was retired, with the same effect.

**Fix.** The report dates such an installation by the register's `added` entry, or by its first
sample if that is earlier. Dating it by the first sample alone would hide a new sensor that never
reports.

**Cost.** One more survey, of the sensors added since the period began. A sensor that 0.1.0 added
has no such entry, and counts as always installed.

**Tests.** `test_report_expects_no_samples_of_sensors_that_were_added_later` has both cases, and
failed before. The script exits 0.
