# N128: `field` hung before a series that starts at midnight

**Found by** a model that tested the operator's tools. With a retention, a run that began before a stored series was not refused if that series started at 00:00 UTC. It never ended, and raised `duplicate_device`.

**Cause.** Every series start at midnight counted as a retention horizon.

**Fix.** It counts as one only if the retention has passed since, by the clock and by the link's readings, as expiry itself requires.

**Test.** `test_series_that_starts_at_midnight_*` in `tests/devices/test_installation_bounds.py`.
