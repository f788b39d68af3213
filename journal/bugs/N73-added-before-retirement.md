# N73: adding an id before its scheduled retirement replaced streamed readings

Found by a model that tested clients' histories. After `retire-sensors --at` and `add-sensors`, a new device
that was started early took over the series at once.

## Cause

`add_sensors` made the start of every retired id provisional, since nothing recorded whether `--at` was given.

## Fix

The log entry of `retire-sensors --at` has the field `valid_until`, and a start after such an end is fixed. That needs
no new format. Without `--at`, as after a restore, the start still moves back. So does one after a retirement that
an earlier release logged.

## Test

`test_start_of_a_retired_id_is_provisional_only_if_its_end_was` in `tests/control/test_sensor_changes.py`.
