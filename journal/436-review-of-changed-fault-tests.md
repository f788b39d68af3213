# Review of the changes to fault tests since `3463b32`

Device streams, bounded time and compiled blocks changed the tests that judge them. This review, by a model that wrote none of that, continues [435](435-review-of-fault-tests.md).

## Method
The diffs of the fault tests, the checkers and the collector's and cluster's tests were read, and every removed xfail was listed. A suspect test was run in its old form on the new code. Most of the deleted tests in `devices/`, `firmware/`, `gateway/` and `sensor/` were judged by name only: they belong to takeovers, write marks and guessed clock corrections, which are gone.

## Weaker, and repaired
| File | Change | Repair |
|---|---|---|
| `simulated_cluster/validators.py` | Copies under different branch ids of an address added up to a majority. | A majority must hold the fact under one id. The system passes. |
| `support/series_model.py` | A restore's notice has no bounds, so it excused every row of its run, which is 30% of the seeds. | A notice excuses no row that is streamed after it. The system passes. |
| `benchmarks/fleet/checker.py` | Unchanged, so the new state `uncertain` counted as right. | It counts as wrong. The fleet was not run again. |
| `cluster/test_rolled_back_ends.py` | Both cases with a restarted gateway were deleted. | One passes. The other is an xfail, see below. |
| `cluster/test_unverified_starts.py` | Deleted, which left provisional branches without a test in a cluster. | Ported. The stream waits in all four cases, including one that was a known issue. |
| `cluster/test_rolled_back_devices.py` | An xfail accepted any exception, and ended in a `ValueError`. | It expects an assertion. |
| `collector/test_overload.py` | Three seeds were pooled, since seed 1 failed two cases. | Seed 1 is back, with two xfails beside the pooled cases. |
| `collector/test_scheduler.py` | Six beacon copies were allowed at 60% loss. | The old set is back, and passes. |
| The same | The frontier was measured on grants sorted within a frame, since blocks now arrive up to 70 s out of order, not 56 s. | Blocks have a limit again, but of two block lengths. That is weaker than before. |
| `devices/test_installation_bounds.py` | An xfail and its known issue became a sentence in the manual, without a fix. | Both are back. |

## Behaviour that got worse
- **A hidden seal.** If a rollback hides a seal and the gateway restarts too, the backlog that was sealed as `lost` is streamed as `ok` until the recovery. Before, three sensors showed the rollback, and only live readings were served. A fix needs that evidence again.
- **A new sensor** waits for a recovered majority, with `replica_wait`. It was streamed before. The owner cannot tell this from a rollback that hides an earlier flash, so the wait is the price of a right answer. It is now documented and tested.
- **A backlog at 55% loss** costs 1.05 times the bytes of a link with room (0.94 to 1.11 in 12 seeds). At `3463b32` it was 1.00 (0.95 to 1.06).

I expected a regression with bursts too, since seed 1 is 29 s late. But 6 of 36 seeds miss the limit of 10 s, and 4 of 36 did at `3463b32`, so the old test held by chance.

## As strict, or following a documented change
| File | Reason |
|---|---|
| `support/delivery.py` | It omits two columns only while they have their exact values, so any other fails the comparison. |
| `faults/` | `uncertain` is a violation. The schedule log follows the new admission. |
| `collector/test_devices.py`, `test_acknowledged_range.py`, `test_revoked_copies.py` | A second device is stored apart instead of taking over, and its stored samples are compared with its flash. The clone of a running sensor is a new case. |
| `collector/test_rate_versions.py`, `test_sensor_faults.py`, `test_takeover.py` | An admission is no longer a rate command, so they reach their cases in another way. |
| `collector/test_scheduler.py`, long blocks | Rounds replaced double blocks. |
| `processes/test_restore.py`, `alarms/test_branches.py`, `devices/test_clock_processes.py`, `node/test_served_link_time.py` | The xfails are fixed. The last has a successor in `node/test_slow_owner.py`. |
| `node/test_watchdog.py` | A node that is cut off still sends an alarm, but only one, which the changelog states. |
| `processes/test_cluster_backup.py`, `release/`, `benchmarks/fleet/` | Additions and renamed interfaces. |

## Injected defects
All nine are detected by their checker with seed 1. The compiled path calls `Decoder.verify_symbols` in Python, and leaves a packet with another version bit to the receiver, so both patches still act.

`oversized-beacon` stopped a full link altogether, and I ended its run after over four minutes of waiting. It now changes every tenth beacon, and is detected in under a minute.

`early-replica-change`, which 435 left open, was detected in its one run here.

The upgrade trial from `5d861fb` passes all 43 checks, since `51b9588e` reports `refused_short_tags` from the start.
