# N51: A merge withdrew an acknowledgement that was given during the rollback

**Found by** a model that tested the fix of [M7](M7-merged-alarm-histories.md). A seeded model of the occurrences that each operator had seen failed in 15 of 600 histories.

| Cause | Fix |
|---|---|
| All open alarms of a sensor and condition were joined, also across closed ones. | Only an unacknowledged alarm joins the open one directly before it. |
| Repaired readings are backfill, which adds the other branch's occurrences to the next alarm. | The merge separates them again, and restores the acknowledgement that the log has of the rest. |
| A branch whose only event was an acknowledgement was not replayed, so a recurrence stayed part of the acknowledged alarm. | It is replayed. |
| The reverse: after a split, an equal count made an acknowledgement cover an occurrence that nobody had seen. | The occurrence that has left the alarm does not count. |

**Wrong guess.** We took the second cause for ordinary backfill, until two plain examples failed.

**Unchanged.** If the hidden readings show a further occurrence within the acknowledged alarm, or that it continues an alarm with unseen ones, it needs another acknowledgement, as after any backfill.

**Cost.** A sensor can have several open alarms of one condition after a merge.

**Test.** `test_merge_keeps_each_acknowledgement_for_its_own_occurrences`. On three node processes with a rolled-back disk, the acknowledgement was withdrawn before the fix, and stays with it.
