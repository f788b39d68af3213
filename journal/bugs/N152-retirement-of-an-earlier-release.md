# N152: a retirement that an earlier release scheduled could not be advanced

Found by a model that tested upgrades. After `retire-sensors --at` under 0.2.0 and an upgrade, `replace-sensors` and
`retire-sensors` exited with "unknown or already retired" until that time.

## Cause

A retirement counted as scheduled only if its log entry had the field `valid_until` (N73), which 0.2.0 did not write.

## Fix

An end that is over 60 s after its log entry counts as chosen too, so an id that is added again also keeps that start.
A new entry without `--at` is dated at most 60 s before its end, so that an administrator's slow clock does not imitate
`--at`. Release 0.1.0 wrote no entry, and any future end of that release can be advanced.

## Tests

`test_retirement_that_an_earlier_release_scheduled_can_be_advanced` and the next one, in `tests/control/test_sensor_changes.py`.

## Second find: `add-sensors` after a retirement that 0.1.0 scheduled

Found by a model that tested the fix. `add-sensors` advised `replace-sensors`, which exited with "--at must not precede the
installation". An end without a log entry counted as scheduled for the advice, but the new start was provisional, and such
a start cannot be advanced. It is now fixed if that end is after the command's time.

`test_start_after_a_future_end_without_a_log_entry_can_be_advanced` failed before. The finder's script passes.

The same script reported wrong values from sensors of 0.1.0 and a51c5a4. It wrote four lines per second, and those releases
sample one line per second in order unless they get `--latest`. With that option, both runs passed.

## `add-sensors` before the upgrade

Found from the code. Releases up to 0.2.0 made every such start provisional. After the upgrade it could not be advanced, and it moved
back over the samples that a spare had taken before it. The link's owner now fixes it, by the condition that `add-sensors` uses.

`test_addition_that_an_earlier_release_scheduled_can_be_advanced` and the next test in `tests/delivery/test_register_commands.py` failed before.
On real processes after an upgrade from 0.2.0, `replace-sensors` exited with 2 before the fix, and with 0 after it.
