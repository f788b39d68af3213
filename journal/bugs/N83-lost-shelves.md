# N83: a shelf did not hold across a move, or for `link_unavailable`

**Found by** a model that tested alarms.

**Cause.** A handover copied only the shelves of active alarms. The watcher of outages knew no shelf. Each outage gave the open alarm a new id, and a response to an earlier id changed only a logged copy.

**Fix.** A cleared, shelved alarm is copied to the new link. A hidden shelf was rejected, because nobody could end it. Surveys carry the shelves of `link_unavailable`, and the other nodes copy them from the watcher. An earlier outage's id denotes the alarm that continues it.

**Tests.** `tests/alarms/test_moved_state.py`, `tests/alarms/test_link_alarms.py`, `tests/server/test_watchdog.py`.

## Regressions of that fix

Found by a model that tested the alarm fixes.

**Symptom.** After a move, unshelving the original id answered `unshelved`, but the next HH crossing was silent.

**Cause.** The copy on the new link had its own id and shelf.

**Fix.** The copy of a cleared alarm is reverted, because a silent alarm is worse than a superfluous notification. Test: `test_unshelving_the_original_id_after_a_move_restores_notifications`.

## The new link follows the old link's shelves

**Symptoms.** The shelf of a cleared alarm did not hold across a move. That of an active one was copied once, so unshelving the original id left it silent.

**Fix.** The new link polls the old link's shelves, from when it learns of the move until they have all ended. A copy waits for the condition's next alarm. It needs no listed alarm of its own, because the original is listed and its unshelving ends the copy. A request to shelve or unshelve makes the later links fetch at once, in the order of the moves. Polling alone would leave a crossing within 2 s of the answer silent. Forwarding alone races with a handover in flight, and misses the first reading after a scheduled move.

**A failed first version.** A waiting copy caused no event, so it was not committed. On three nodes with two moves, the failover of the middle link lost it, and the last link unshelved. A change is now committed at once, and a link that is no longer final can report a shelf again.

**Cost.** One request per 2 s and pair of links, while a move is scheduled or a moved shelf lasts. An unshelving of the old id answers 503 while the new link has no owner.

**Tests.** `tests/alarms/test_moved_state.py` and `test_unshelving_an_alarm_ends_its_shelf_on_the_link_to_which_it_moved` in `tests/monitoring/test_moved_sensors.py`.

## The shelf of `link_unavailable`

| Symptom | Cause | Fix |
|---|---|---|
| Unshelved within 3 s before an outage, it stayed silent. | The watcher had the shelves of its last survey. | The owner tells all nodes before it replies. An ended shelf overrides every older reply, and surveys pass it on. |
| After a restart without a majority, it was sent despite the shelf. | The shelves were only in memory. | The watcher saves a shelf from the first survey that misses its link. |

**Rejected.** Saving every shelf. A node that starts alone has the same input whether all nodes stopped together, or the alarm was unshelved while it was stopped. The second case would miss an outage. So a node that stops before it has noticed the outage still notifies, and `test_restarted_watcher_knows_the_shelf[0]` is expected to fail.

**Cost.** A node that does not answer delays a change of that shelf by 2 s.

**Tests.** `test_announced_unshelving_overrides_an_older_survey_reply` and `test_restarted_watcher_knows_the_shelf`. On three node processes, an outage right after a shelving was silent, and one right after an unshelving was sent, also if the watcher was stopped during the unshelving. A restart 16 s into an outage kept the shelf.

**Reverted.** The saved shelf could silence an outage after an unshelving; see N102.

## A shelf that is set again

**Found by** a model that tested moved shelves. It unshelved a cleared alarm's old id after the move, and shelved it again. The next occurrence was sent.

**Cause.** The old link declared its shelves final once the installation had ended, and the new link stopped asking when none remained. But an open alarm can be shelved at any time.

**Fix.** They are final only when the series has no open alarm on the old link.

**Rejected.** A forced fetch on each shelving: it is lost while the new link has no owner.

**Cost.** The poll, one request per 2 s and pair of links, lasts until the old link's alarms are acknowledged.

**Test.** `test_shelf_that_is_set_again_on_the_original_id_holds_on_the_new_link`.
