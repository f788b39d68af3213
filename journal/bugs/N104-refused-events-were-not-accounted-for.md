# N104: Refused events were dropped, or counted as sent

**Found by** a model that tested the notification fixes, by reading.

| Symptom | Cause | Fix |
|---|---|---|
| A merge after a rollback did not send the other branch's refused events. | A chunk's `notified_sequence` came from the cursors alone. | It stops at the oldest refused event. |
| `notification_pending_events` omitted them, and the watcher discarded those of `link_unavailable`. | Both used the cursors alone. | They are counted. |
| Beyond 500, the oldest were lost. | The checkpoint holds whole events. | It keeps the sequence numbers of the excess, and reloads those events from the log. |

**Rejected.** Rewinding the cursor: accepted events would need copies too, because their ids are dropped as repeats.

**Cost.** While one event stays refused, a merge repeats all later events of the other branch, under their ids. The ranges take up to about 200 KB per link and channel; beyond 20,000 the oldest are dropped and counted. Older events wait until one of the newest 500 is accepted. An event that arrived early at a repair, and is then both refused and moved out of the 500, loses its copy. With a limit of 3, one of 2,500 random receivers ended with an outdated state, probably for that reason; with 500, none of 2,100.

**Tests.** In `tests/monitoring/test_refusals.py`: `test_refused_event_counts_as_pending_and_as_unsent_in_chunks` and `test_refused_events_beyond_the_checkpoint_limit_are_reloaded_from_the_log`.

## A late event of an ended outage

**Found by** a model that tested these fixes. `raised` of one outage was accepted during the link's next outage, and the last event was the copy of the first outage's `cleared`.

**Cause.** Each outage has its own log and notifier, so `successors` never has a later outage's event. A webhook that is down across both outages has the same race without any refusal.

**Fix.** The task of an active outage follows what the link's other outages still owe each channel, in its own file and in the replies to its surveys. When an ended one has had an event confirmed, it queues a copy of its newest event for that webhook.

**Rejected.** Waiting for the earlier outage's events: a refused one would block a critical alarm. A copy in the log: every channel would get it.

**Cost.** The copy follows in a separate request, and can be needless. It is not sent if the watcher restarts in the 3 s before it notices, or cannot reach the node that sent the late event.

**Tests.** `test_late_event_of_an_ended_outage_is_followed_by_the_present_outage` and `test_late_event_from_a_former_watcher_is_detected_once` in `tests/server/test_watchdog.py`.
