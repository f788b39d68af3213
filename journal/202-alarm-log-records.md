# The alarm log in ordinary replication

## Problem
The newest entries were in state records, which the greatest revision overwrites, so an owner with an old disk erased confirmed acknowledgements. Ids contained a sequence number, so a second evaluation sent the same crossings under new ids. Older entries were files with a repair loop of their own ([141](141-permanent-alarm-log.md)).

## The record
Only the last was built.

| Option | Objection |
|---|---|
| A record per event, merged by union | The summary would list every event. |
| Ranges of sequence numbers per epoch, like coverage | Expiry is by time, so a replica could not tell a missing range from an expired one. |
| **Chunks with one writer each; the longest copy wins** | Each commit writes the open chunk again, up to 1,024 compressed entries. |

The summary has a header per chunk, and repair, recovery, read quorums and handover treat chunks like blocks. The checkpoint is written first and contains the new entries, so the log never has an event that no owner will send. The ring of pages remains as the outbox: loading unsent events from chunks would have made notifications wait for repair.

Two branches reuse sequence numbers. So only overlapping chunks can hold a repeated event or a lost acknowledgement, and only those are read for them.

## Ids
An event's id hashes its type, sensor, limit and sample second, and an alarm's id is that of its first event, hashed. A rule that is set again repeats all of those, so the id also counts repetitions among the retained events.

`python -m journal.experiments.alarm_log_rollback` runs the reported sequence on five nodes. In one run, 13 crossings were sent 25 times under 13 ids. The log had each once and both acknowledgements, and the alarm showed the first.

## Limits
- An alarm that a newest reading raised has that reading's second in its id. A second evaluation that starts from the complete blocks finds the true start, and so another id.
- Backfill in reverse order logs a correction per block.

## Wrong guess
We expected the fault checker to pass unchanged. It required one id to have one `sequence`, which ids that survive a rollback cannot give. It now lets the sequence differ, but only for events that a rollback may revert.
