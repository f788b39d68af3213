# N151: repeating a scheduled change after a restore replaced delivered readings

Found by a model that tested the operator's tools. A spare ran on a bench before the `--at` of its replacement. After a
restore, the change was repeated without `--at`, as the manual said. 36 of 63 readings took the spare's values.

## Cause

The advice was unconditional. A start without `--at` moves back to the device's first sample, which is right only if the
original command had no `--at` either.

## Fix

The runbook repeats a change with its original `--at`, while the gateway is stopped. That gives the series from before the restore.

## Still open

Without that time the samples still enter the series. The restored cluster gets the same records from both devices as after a
replacement without `--at` whose old device kept sampling, and there the new device's readings were the series. So no
rule in `choose_start` is right for both.

Accepting the original `--at` after the old device has stored a later reading was rejected. A link stays marked as restored
for good, so any later command could hide delivered readings. A full fix needs the device to report its installation's
start, which changes the provisioning file and the radio protocol. That was not tried.

## Test

`test_repeated_scheduled_replacement_omits_the_bench_samples` in `tests/delivery/test_states_after_restore.py`. The case
without the time is expected to fail.
