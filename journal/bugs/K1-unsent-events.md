# Logged events stay unsent after a rollback

- **Found by** the fault run with seed 4111 ([270](../270-independent-check-of-format-3.md)).
- **Cause.** The outbox is part of the checkpoint that the next owner overwrote. An owner with an old configuration also started a channel's cursor only when it learned of the channel.
- **Fix.** Each chunk states up to where the channels had taken the log. The [merge](M7-merged-alarm-histories.md) appends the rest to the own outbox, with their ids and new sequence numbers, marked so that the log shows them once.
  A stale `cleared` can then follow a newer `raised`. So the merge computes what a receiver can have last, with and without deduplication, and logs the true state where any of those differs.
  The configuration records when each channel was created, and a new cursor starts there.
- **Wrong guess.** We took an id that both branches have for one event. Each can attach it to another alarm id, and a receiver has only one of the two.
- **Cost.** The last commit's events are repeated, and a merge adds `raised`, `cleared`, `corrected` and `cancelled` events. A late cursor reaches back only as far as the outbox, at least 2,048 entries.
- **Test.** `tests/alarms/test_branches.py`. Seed 4111 with only its three rollback faults passes `liveness` and `notifications`.

## The second id cannot be avoided
1. Let the first owner have only the reading of second 4, and the second only that of second 9, both beyond the limit. Neither reaches the other's log.
2. Each must send its crossing without the other readings, which can be unreachable for any time. So its id depends only on that input.
3. In history X, seconds 5 to 8 are beyond the limit too. There is one crossing, and the two ids must be equal.
4. In history Y, second 6 clears the alarm. There are two, and the ids must differ, or deduplication drops the second.
5. Both owners have the same input in X and Y, so they choose the same ids in both, and one history is wrong.

The xfail has the same form: its second owner has seconds 1 to 4 and the first had only second 4. To agree with it, the second would have to know which of its readings beyond the limit the first saw alone, or the first would have to know where the excursion began.

An id from the previous event instead of the sample time, or from a rounded time, makes them equal in both cases. That trades a superfluous notification for a missed one, so it was not built. Waiting for the unreachable copy has no bound. `test_crossing_whose_start_was_corrected_is_raised_once` keeps its expected failure.
