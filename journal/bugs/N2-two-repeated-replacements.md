# N2: after a restore that undid two replacements, streams lost the middle device's readings

**Found by** a model that tested the operator's tools: a stream had none of 28 acknowledged readings, and queries had all.

**Cause.** The last device reported first, and its redating made the middle installation empty. That made the first one's
abandonment final, over the seconds to which the middle one later moved back.

**Fix.** A start does not move past a predecessor whose own start may still move back. That one raises `backlog_wait` until it
reports or is given up. Two commands without `--at` in one second no longer leave an empty installation.

**Cost.** The last device's earlier readings join the series only then.

**Test.** `test_stream_waits_for_the_middle_device_of_two_repeated_replacements`. The script exits 0.

**A touched flash** of the last device brought it back, as a model that tested real devices found: inherited samples wait
for no middle device. Copies no longer count as such ([L3](L3-redating-hides-readings.md)). A flash with `--reassign-flash` still does not wait,
since its predecessor is usually the same device. The middle start now stays provisional and passes the abandonment, so
queries should get its readings, but an open stream may not. That case was read from the code, and not run.

Since the last change of L3, a replacing device's reassigned samples are its own on a restored link, so it waits too. The test now
has that case, and passed without a further change. It was not run on real processes.
