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

## A notification that is found again under its former number
A second model, which wrote none of the changes above, reviewed `1aa7ef0d`. Seed 20282 had failed with `large: event 536 is missing before event 1349`.

**The checker was wrong.** The stored log chunks have that id twice with the number 536 (entry 540, after four silent entries): in the reverted branch, and 54 s later in its successor. The webhook had received all 3,582 ids that are in the chunks and not silent.

**The first repair was weaker.** It took every repetition for an event that was found again, so a late one from the reverted branch hid a loss. Its three tests also passed with the old checker, since all their events belonged to one alarm. The checker now tells the two apart by `recorded_at`, and treats an event that is found again like any new one.

The table counts the reported histories among 20,000 random ones, each with one rollback, 5 to 12 events before it, and an alarm for each event. The last two rows omit one event of a history that the old checker accepts.

| Histories | Count | Old | `1aa7ef0d` | Now |
|---|---|---|---|---|
| Correct, with many events found again | 20,000 | 8,526 | 0 | 0 |
| One event is lost | 10,023 | 8,214 | 8,207 | 9,663 |
| The same, and the reverted event with its number is repeated | 10,023 | 8,214 | 4,204 | 9,663 |

In those rows, the checker reports every history that the old one did. `wait_for_notifications` separately requires that every logged id arrives. The history of seed 20282 has no `recorded_at`, and passes with the times from the stored chunks. Seed 20283 has since passed with the new field. A merge copies an event with its `recorded_at`, so a copy that gets its former number can still be reported wrongly, as before.

The diffs of the repairs above and of `oversized-beacon` were read, and none weakens a check beyond what is stated there. The repaired tests in `cluster/`, `series/`, `collector/` and `devices/` give 87 passes and 6 expected failures. The defect and the fleet were not run again.

## The simulated node and its workers
A third model, which wrote neither, reviewed what `61a989f8` and `cabb0229` changed in `simulated_cluster/node.py` and `workers.py`. Both files are as strict as before.

| Change | Assessment |
|---|---|
| A copied segment is recorded as a `Sync` of what the store reads back. | The validators check those values, which is stricter than trusting the request. A kill can still drop the operation. |
| `_check_errors` became a method. | Only `ArchivingNode` overrides it, and accepts only damage that the run has injected, and none in a write. |
| `delete_segments` succeeds on a full disk. | So does `unlink`. Every other file operation fails there. |
| `record_tick` follows the new signature. | It still records each confirmed tick. With ticks confirmed before their commit, all five seeds that were run fail. |
| A worker answers after each fit, and not once per round. | The real one does too. The last answer comes at the same time, a crash still loses the whole round, and `zip(strict=True)` newly requires one result per request. |
| Ticks can cost time, and a late one plans no beacon. | The cost is 0 unless a test sets it. |
