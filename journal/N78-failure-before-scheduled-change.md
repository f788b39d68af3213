# N78: a device that failed before a scheduled change could not be replaced

Found by a model that tested the fix of N73. After `retire-sensors --at` with a future time, `replace-sensors` and
`retire-sensors` were refused. A device from `add-sensors` stayed outside the series until then, and raised no alarm.

## Cause

No command could advance a scheduled end. Only the redating of an added id did, which the fix of N73 removed.
The same check refused both commands before a scheduled replacement or move.

## Fix

`replace-sensors` and `retire-sensors` cancel a scheduled retirement, and move other scheduled changes to their own
time. The scheduled installations become empty. A change in the past stays fixed. `add-sensors` alone still
begins at the scheduled end, as N73 requires; a `replace-sensors` after it ends the failed device.

## Tests

`test_failed_device_ends_before_its_scheduled_change` in `tests/control/test_sensor_changes.py`, and
`test_only_a_future_change_can_be_advanced` in `tests/client/test_register.py`.

**Open, found by a model that tested the fix.** A spare that has run at the scheduled address, and then replaces the failed device with `--reassign-flash`, supplies its test samples as that device's backlog.
