# N135: The report called expired readings "Not received"

**Found by** a model that tested the clients.

**Symptom.** After the retention had deleted a period, its report counted 120 of 120 collected samples as missing, and did not mention the retention.

**Cause.** The report did not know the horizon, and had no state for the seconds before it.

**Fix.** The survey of sensors gives the link's horizon, in transport 4. Earlier seconds are "Expired" and not counted as missing, and the report begins with a warning.

**Test.** `tests/report/test_expired_period.py`.
