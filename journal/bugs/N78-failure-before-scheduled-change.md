# N78: a device that failed before a scheduled change could not be replaced

Found by a model that tested the fix of N73. After `retire-sensors --at` with a future time, `replace-sensors` and
`retire-sensors` were refused. A device from `add-sensors` stayed outside the series until then, and raised no alarm.

## Cause

No command could advance a scheduled end. Only the redating of an added id did, which the fix of N73 removed.
The same check refused both commands before a scheduled replacement or move.

## Fix

`replace-sensors` and `retire-sensors` cancel a scheduled retirement, and move other scheduled changes to their own
time. The scheduled installations become empty. A change in the past stays fixed. For `add-sensors`, see N105.

## Tests

`test_failed_device_ends_before_its_scheduled_change` in `tests/control/test_sensor_changes.py`, and
`test_only_a_future_change_can_be_advanced` in `tests/client/test_register.py`.

## A spare's samples entered the series

Found by a model that tested the fix. A spare that had run at the scheduled address, and then replaced the failed device with `--reassign-flash`, supplied its test samples as that device's backlog.

A report says that samples are from another address, but not from which. Refusing every inherited sample after an advanced change would lose the backlog of a failed device whose flash is reused. So the owner compares the flash with the predecessor's last stored readings, which that device's own flash repeats. Without a common second, the flash counts as the spare's if a device has reported at the scheduled address.

Tests: `test_early_replacement_omits_the_bench_samples_of_the_spare` and the next one, in `tests/delivery/test_register_commands.py`.
