# N18: drift of 0.3 s in an outage makes a sample `lost`

**Found by** a model that tested the core. A clock that lost 0.45 s in an outage gave one `lost` and one `no_reading` second.

**Cause.** `SensorHost` took every forward step over 0.3 s for a pause, although either timestamp was within 1 s.

**Fix.** The rules of K16: up to 0.9 s the timestamps stay, and an error that an oscillator explains is interpolated. No further cost.

**Test.** `test_drift_in_an_outage_makes_no_sample_lost`. With `sensor_clock_in_outage.py --mode drift`, all rows are `ok`, for the C sensor too.
