# K15: an older rate version after a failover is harmless

**Found by** a model that read `guarantees.md`. If an owner dies before it has replicated a rate's confirmation, its successor accepts the previous version again. A version that is two behind fails by its tag, not as stale.

**Attempts.** `test_older_version_after_a_failover_gives_no_wrong_reading` in `tests/collector/test_older_rates.py` returns a sensor to a rate that is one or two behind and has another tag length, with and without the confirmation. Every reading is collected once and within its bound, also on the unchanged code.

**Why no promise breaks.**
- The confirmation is in the same write as the block that verified it. If it is lost, no block of the new version was acknowledged, and `/sensors` never showed that version. To every observer the change is still pending.
- The gateway offers the uncommitted ticks to the successor, which so verifies the same block again.
- A tag covers the block's time, the full version and every parameter. A packet of the previous version verifies only if the sensor really coded those seconds with it, and then its values are right.
- A version that is two behind is refused by its tag. Its candidates are charged to the risk budget like any others.

**Fix.** None.

**Script.** `stale_rate_after_failover.py` kills all nodes around ten rate changes, and restores the earlier flash in five. None of its 325 `ok` rows is wrong, and the version never decreases.
