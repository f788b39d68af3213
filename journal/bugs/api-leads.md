# Suspected faults of the API and its client

**Found by.** Models that read the code while testing. Each test below failed before its fix.

**Old device.** With `partial=true`, `latest` gave a moved sensor's old reading while its new link
was unavailable. It now has none. Test: `tests/delivery/test_outdated_owner.py`.

**Dropped columns.** `stream_readings` cleared its whole request at a checkpoint, so a failover lost
`column`. It now replaces only the selectors and the start. Test:
`test_stream_keeps_its_columns_after_a_failover`.

**First checkpoint.** It listed no unavailable link, also after each change of the inventory. It now
lists those without an owner, and those known to be unreachable. Test:
`tests/delivery/test_checkpoints.py`.

**Relaxed barrier.** `partial=true` shortened the read barrier for every method, and now does only
for reads. On a write it is also an unknown parameter.

**Refusals of a minority.** A node that could not confirm its configuration answered 400 or 401 for
a sensor or token that it had missed, which ended the client's stream. It now answers 503, so the
client moves on. The cost is that a really wrong name gets 503 there too. Test, also of the barrier:
`test_node_without_a_majority_refuses_nothing_that_may_be_new`.

**Old link.** A stream that had left a moved sensor's old link still listed it as unavailable, so
the client changed node every 4 s. It no longer does. Test: `tests/delivery/test_checkpoints.py`. A
stream that has not yet passed the old installation must wait for that owner: only it knows whether
readings were stored after the move, and those belong to the series.

**Time zone.** `timezone=__init__/x` raised `TypeError`, and a path of 2,000 levels
`RecursionError`. Both are now invalid input. Test: `tests/delivery/test_times.py`.

**Dates with `timezone`.** Not changed: `readings` and `export` read a `start` without an offset as UTC,
unlike `report`. Both are documented, and a change would silently move existing programs' ranges.
