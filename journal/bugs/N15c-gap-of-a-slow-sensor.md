# N15c: a day's plot hid a slow sensor's gap

**Found by.** A model that tested the dashboard.

**Cause.** An interval with any sample counted as complete.

**Fix.** An interval is shaded if it lacks a whole sample at its installation's rate, unless an adjacent surplus shows that jitter moved it.

**Cost.** The counts cannot tell one missed sample from a lasting shift of the sampling times, so both are shaded.

**Test.** `test_gap_of_a_slow_sensor_is_shaded_in_long_intervals` in `tests/monitoring`. `page_cases.py --case slow-gap` exits 0.

**Second case.** A model that tested the fix used intervals that do not divide the plot's step. A row with 1 of 2 samples lacks only 0.5 of a mean of 1.5. Each row is now compared with the whole count of a regular schedule, at the phase that fits best. `test_one_missed_sample_is_found_at_any_ratio_of_step_and_interval` covers it.
