# N106: checkpoints omitted a waiting sensor after a change of the inventory

A lead of a model that checked clients' histories: two checkpoints omitted one after `--reassign-flash`.

**Cause.** Every change of the inventory, such as that redating, rebuilds an open stream from its cursor. The cursor
does not say which sensors wait, so the checkpoints listed none until each owner had answered again.

**Fix.** The new stream takes the waits of the previous one wherever its position is the same.

**Test.** `test_stream_lists_a_waiting_sensor_across_a_change_of_the_inventory` in `tests/delivery/test_newest_readings.py`.
