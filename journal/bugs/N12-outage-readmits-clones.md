# N12: a radio outage readmitted one of two revoked clones

**Found by** a model that tested the core: after outages of 18 or 32 s, the readings of two copies merged again.

**Cause.** `judge_report` counted the outage as time in which only one copy was heard, kept the report count across a change
of the boot id, and forgot the duplicate after eight silent blocks.

**Fix.** At a revoked address, only time with reports counts, a new boot id restarts the count, and the long wait always applies.

**Cost.** The remaining copy takes over somewhat later on a lossy path.

**Test.** `tests/collector/test_revoked_copies.py`. The finder's script was not rerun: it copies a file, which K4's fix now detects.
