# M11: Missing samples counted toward a persistence time

**Found by** a model that tested alarms. Two samples 400 s apart satisfied 300 s.

**Cause.** A run measured the span of its readings. The reference in `test_arrival_order.py` had the same mistake, and now counts readings.

**Fix.** A run sums the intervals of its readings. Runs also join across lost seconds, as they do across missing samples.

**Cost.** None measured.

**Tests.** `tests/alarms/test_reference_evaluator.py`. `alarms/persistence_counts_missing_seconds.py` exits 0.
