# H4: a lost range before the retention horizon stopped acknowledgements

**Found by** a model that tested the core: one sensor returned late from a three-day outage, with a retention of one day.

**Cause.** The driver dropped the expired part of the lost range, so it was never confirmed to the collector, whose durable
prefix stopped there. An expired range that was awaited from repair had the same path.

**Fix.** The driver tells the collector each new horizon before the next tick. A series starts no earlier, so expired
seconds are neither requested nor awaited.

**Cost.** None.

**Test.** `tests/cluster/test_expired_backlog.py`. The script exits 0.
