# N65: an interrupted salvage dropped all entries of a corrupt log

**Found by** a model that tested the fix of N70.

**Symptom.** The only replica had a damaged log and a nearly full disk. After the disk was enlarged, it served 0 of 48,000 readings.

**Cause.** The log was quarantined before its intact entries were written, and nothing recorded the pending salvage.

**Fix.** The replacement is first written atomically as `salvaged.sqlite`. A start that finds this file completes the replacement.

**Cost.** The replacement is built in memory. The node does not start until the disk has space for it.

**Test.** `test_interrupted_salvage_is_completed_by_the_next_start` in `tests/storage/test_damage.py`.
