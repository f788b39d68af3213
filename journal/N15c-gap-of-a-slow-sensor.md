# N15c: a day's plot hid a slow sensor's gap

**Found by.** A model that tested the dashboard.

**Cause.** An interval with any sample counted as complete.

**Fix.** An interval is shaded if it lacks a whole sample at its installation's rate, unless an adjacent surplus shows that jitter moved it.

**Cost.** The counts cannot tell one missed sample from a lasting shift of the sampling times, so both are shaded.

**Test.** `test_gap_of_a_slow_sensor_is_shaded_in_long_intervals` in `tests/monitoring`. `page_cases.py --case slow-gap` exits 0.
