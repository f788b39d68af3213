# N83: a shelf did not hold across a move, or for `link_unavailable`

**Found by** a model that tested alarms.

**Cause.** A handover copied only the shelves of active alarms. The watcher of outages knew no shelf. Each outage gave the open alarm a new id, and a response to an earlier id changed only a logged copy.

**Fix.** A cleared, shelved alarm is copied to the new link. A hidden shelf was rejected, because nobody could end it. Surveys carry the shelves of `link_unavailable`, and the other nodes copy them from the watcher. An earlier outage's id denotes the alarm that continues it.

**Left.** The watcher has the shelves of its last survey, in memory. If it restarts without a majority, it notifies despite a shelf. An unshelving within the 3 s before an outage does not reach it.

**Tests.** `tests/alarms/test_moved_state.py`, `tests/alarms/test_link_alarms.py`, `tests/server/test_watchdog.py`.

## Regressions of that fix

Found by a model that tested the alarm fixes.

**Symptom.** After a move, unshelving the original id answered `unshelved`, but the next HH crossing was silent.

**Cause.** The copy on the new link had its own id and shelf.

**Fix.** The copy of a cleared alarm is reverted, because a silent alarm is worse than a superfluous notification. Test: `test_unshelving_the_original_id_after_a_move_restores_notifications`.

**Open.** The shelf of a cleared alarm does not hold across a move (strict xfail `test_shelf_of_a_cleared_alarm_holds_on_the_new_link`). A fix must forward an unshelving to the new link's owner.

An alarm that is active at the move still has its shelf copied, so unshelving the original id leaves it silent. That was found by reading the code. `test_unshelving_the_original_id_of_an_active_alarm_restores_notifications` is expected to fail.
