# N50: A move cancelled `no_data` and restarted its timeout

**Found** as a cost of the fix of [M2](M2-alarm-state-per-series.md).

**Cause.** The handover had only the state of readings, and waited for the device's first report, which a silent device never sends.

**Fix.** The new link asks for the silence as soon as the move takes effect. It gets the start, and the cancelled alarm with its acknowledgement and shelf. A silence that has raised nothing yet continues only if the old link delivered until the move and the sensor was overdue, so sensors that leave a dead link keep a full timeout. The checkpoint lists the series that have their silence or a value, so a late answer raises nothing.

**Rejected.** Keeping the alarm on the old link until the device reports: the new link would raise a second one, and a move with `--at` waits for no report.

**Cost.** The alarm gets a new id. Between the cancellation and the new `raised` is one request between the owners.

**Tests.** The three tests of `no_data` in `tests/alarms/test_moves.py`. On three node processes, an acknowledged alarm kept its start through a move, a node's death and a move back.
