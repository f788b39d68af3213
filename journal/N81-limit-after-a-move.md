# N81: after a move, a changed limit was not compared with the newest value

**Found by** a model that tested alarms, with hourly sensors.

**Cause.** The comparison read only the link's own blocks, and the old link's series had ended.

**Fix.** The complete handover has the newest value, and its change over the rate window. The new link keeps them in its checkpoint, and uses them until it has a value. They are also compared with limits that were set between the move and the handover.

**Left.** A rate window that the old link did not have waits for the next value.

**Test.** `tests/alarms/test_moved_state.py`.

## Open regression: the new link's limit applies to a value from before the move

**Found by** a model that tested the fix. A sensor read 25 on a link without a limit, moved to one with a critical limit of 18, and read only 5 there. A critical alarm was raised and cleared. 0.2.0 raises none.

**Cause.** `_create_newest_runs` in `alarms/handovers.py` applies every limit of the new link, not only those set since the move.

**Test.** `test_unchanged_limit_of_the_new_link_ignores_the_value_before_the_move` is expected to fail.
