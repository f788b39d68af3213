# N81: after a move, a changed limit was not compared with the newest value

**Found by** a model that tested alarms, with hourly sensors.

**Cause.** The comparison read only the link's own blocks, and the old link's series had ended.

**Fix.** The complete handover has the newest value, and its change over the rate window. The new link keeps them in its checkpoint, and uses them until it has a value. They are also compared with limits that were set between the move and the handover.

If the new link gets another rate window before its first value, it asks the old link for the change over that window, and then treats the threshold as new.

**Test.** `tests/alarms/test_moved_state.py`.

## Regression: the new link's limit applies to a value from before the move

**Found by** a model that tested the fix. A sensor read 25 on a link without a limit, moved to one with a critical limit of 18, and read only 5 there. A critical alarm was raised and cleared. 0.2.0 raises none.

**Cause.** `_create_newest_runs` in `alarms/handovers.py` applies every limit of the new link, not only those set since the move.

**Fix.** The new link records the thresholds that were in force before the move, and exempts the old value from them. Two cases still raise: the old link has the same trigger, which covers a new owner that learns of the move and of a rule together, and the limit continues an active alarm.

**Test.** `test_unchanged_limit_of_the_new_link_ignores_the_value_before_the_move`, and the tests after it.

## A scheduled end counted as a first report

Found by reading. `is_unreported` was false for every installation with an end. With a change scheduled after a move, the old link cancelled its alarm and handed over before the start was fixed. It now compares that end with link time. Test: `test_old_link_waits_for_the_first_report_until_the_successors_scheduled_end`.
