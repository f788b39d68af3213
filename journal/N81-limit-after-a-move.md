# N81: after a move, a changed limit was not compared with the newest value

**Found by** a model that tested alarms, with hourly sensors.

**Cause.** The comparison read only the link's own blocks, and the old link's series had ended.

**Fix.** The complete handover has the newest value, and its change over the rate window. The new link keeps them in its checkpoint, and uses them until it has a value. They are also compared with limits that were set between the move and the handover.

**Left.** A rate window that the old link did not have waits for the next value.

**Test.** `tests/alarms/test_moved_state.py`.
