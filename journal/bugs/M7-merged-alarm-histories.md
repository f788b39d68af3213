# An old checkpoint removes open alarms

- **Found by** a model that tested the core. One old disk of three removed an open alarm and a confirmed acknowledgement for good.
- **Cause.** The new owner's checkpoint has the greater revision, and overwrites the newer one. The design relied on finding the same alarms again, which fails if the readings are evaluated before their rule returns.

## Fix
The checkpoint lists the chunks of the log that it accounts for. Any other chunk is another branch, and `BranchMerger` merges it once the stored readings are evaluated:

1. An alarm that the own branch has missed continues in a temporary state, over the readings since its last event. So does one whose acknowledgement it has missed.
2. `merge_alarms` unites the alarms of each sensor and condition. The other branch's id wins, and the first acknowledgement that covers every occurrence.
3. The unsent events and the present states are sent ([K1](K1-unsent-events.md)).

The outbox's pages had a fault of the same kind. Each is a record of its own, so a successor could load pages of both branches. The checkpoint now has their checksums.

| Rejected option | Objection |
|---|---|
| Evaluate only with a read quorum | One dead and one restarted node of three would stop all alarms. |
| A checkpoint per epoch | A state record's key is never removed. |

## Wrong guesses
The first version replayed only alarms that the own branch lacked. The seeded test showed that an alarm which the other branch had closed was then open again, with its acknowledged occurrences counted. It also gave a new alarm the other branch's id too early, and so its acknowledgement.

## Cost
The alarm state has version 4, and chunks version 3. The checkpoint grows by about 20 bytes per chunk. When a branch appears, evaluation waits up to 10 s for its chunks and readings. The merge waits up to 60 s for a read quorum. Conditions without a value are not replayed, so if both branches counted further occurrences, the greater count stands.

## Test
`tests/alarms/test_branches.py`. The finder's script passes.

## Found in the fix
By a model that tested it with readings on both sides of a rollback.

| Symptom | Cause | Fix |
|---|---|---|
| With a rolled-back limit, a new crossing was joined to an acknowledged alarm, or never raised. | No second that was evaluated without the limit is decisive. The repaired readings therefore seemed to continue until the limit's return, and nothing was replayed. | The checkpoint has the second at which each threshold came into force. The replay covers all before it, and corrects the own alarm before the union. |
| With a changed limit, one crossing counted twice. | Its repaired seconds were a new occurrence under the new limit. | The correction subtracts it if the replay spans an occurrence of the former limit. |
| Backfill after the merge moved a new alarm's start into the closed one before it. | The merge restored only the last alarm. | It restores the closed ones too. |

The seeded test of exact times also showed that backfill under a new threshold could move an alarm's end back to an earlier occurrence, or forward over a known end. `apply_late_excursions` now keeps both.

**Failed attempt.** Restoring the closed alarms alone let backfill reopen one: its next decisive reading seemed to be the one at the limit's return. The rerun of the finder's script showed that. The transitions that the table knows now count as decisive too.

**Cost.** A rolled-back limit replays the readings of every sensor that has an alarm in the other branch.

**Limit.** A sensor without an alarm in the other branch is not replayed, so a crossing that begins and ends while its limit is rolled back is missed (K7). 
**An earlier start is right.** Repaired readings from before the rule was set are evaluated under it, so a merged alarm can start earlier than it first did. A limit applies to every block that is verified after it, and the new owner verifies these then. The new start is that of one pass in time order over the readings, and is what a late block gives without any rollback. The alarm keeps its id and acknowledgement, and the channels get `corrected` (`tests/alarms/test_merged_start.py`). The finder's script requires an unchanged start, which is more than the promises. Checking this found [N175](N175-acknowledgement-of-an-unseen-occurrence.md).

The merge could also withdraw an acknowledgement that was given during the rollback: see [N51](N51-acknowledgement-during-a-rollback.md).
