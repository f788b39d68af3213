# H2: a corrected replacement stopped a sensor's streams

**Found by** two models, which tested the operator's tools and the clients: `replace-sensors --abandon-backlog`, and then
another change with `--at` the printed time.

**Cause.** `is_end_provisional` was derived only at abandonments and redatings. The second command made the successor
empty, so no device ever reported. `field` simulates a device for an empty installation, which hid that.

**Fix.** Every command that ends an installation clears the flag where no successor can move back, and nothing sets it
again. The owner also clears flags that a release has left behind. `backlog_wait` now covers two more waits: an ended
installation whose start is still provisional, and stored readings behind a gap that a successor may fill.

**Cost.** None.

**Tests.** `tests/delivery/test_register_commands.py`. Its random test gives no empty installation a device. With the
released logic, 15 of its 100 seeds fail. Both scripts exit 0.
