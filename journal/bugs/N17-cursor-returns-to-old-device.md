# N17: after a restore, a cursor returned to a replaced device

**Found by** a model that tested the operator's tools: a stream gave 37 `no_reading` rows of the old device for seconds that
queries later had from the new one.

**Cause.** The cursor counted the old installation as complete, but read it again while the restored inventory had no
successor, and between the repeated command and the redating.

**Fix.** Such a sensor is suspended: the cursor keeps its position, and checkpoints list it as waiting. On a restored link,
and after a move, the owner now fixes every provisional start once its device has reported, so that this wait ends.

**Cost.** If the change is never repeated, that cursor waits without an alarm, since no node knows of it; a new stream
works. Each move restarts the new link's collector once more.

**Test.** `test_cursor_does_not_return_to_a_replaced_device_after_a_restore`. The script exits 0.
