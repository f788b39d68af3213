# F4: the leading rows of a sensor named TS were dropped

**Found by** a model that tested input files. A long table that began with the sensor `TS` lost those rows.

**Cause.** Any row that began with `TS` was a Campbell row of units. `TOA5` and `Unit` had the same fault.

**Fix.** `TS` is a unit only below the name of a time column. A row with a time is never a signature or a row of units.

**Cost.** None.

**Tests.** `test_a_sensor_id_has_no_other_meaning` in `tests/importer/test_ambiguous_files.py`. The script exits 0.
