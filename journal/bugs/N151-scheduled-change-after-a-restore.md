# N151: repeating a scheduled change after a restore replaced delivered readings

Found by a model that tested the operator's tools. A spare ran on a bench before the `--at` of its replacement. After a
restore, the change was repeated without `--at`, as the manual said. 36 of 63 readings took the spare's values.

## Cause

The advice was unconditional. A start without `--at` moves back to the device's first sample, which is right only if the
original command had no `--at` either.

## First fix: the runbook

It repeats a change with its original `--at`, while the gateway is stopped. That gives the series from before the restore.

## Rejected

The restored cluster gets the same records from both devices as after a replacement without `--at` whose old device kept sampling,
and there the new device's readings were the series. So no rule in `choose_start` is right for both without another input.

Accepting the original `--at` after the old device has stored a later reading: a link stays marked as restored for good, so any later
command could hide delivered readings.

## Fix

The gateway outlasts a restore, and already keeps a link's ends. It now keeps the fixed starts too. A collector replicates those that
its inventory lacks (`collector/undone_starts.py`), and a provisional start of the same sensor and address moves back no further.
A reassigned flash is exempt, since it can be the only source of the predecessor's readings since the backup.

In the finder's script, 0 of 62 readings changed, and no limit alarm was raised.

**Cost.** Each message between a gateway and an owner carries the link's fixed starts, compressed. A link without one sends no more than an empty field.

## Still open

A gateway that restarts before it has reached the restored cluster has lost the starts, and a device that gets another address is not
matched. The device would have to report its installation's start, which changes the provisioning file and the radio protocol. That was not tried.

## Tests

`tests/collector/test_undone_starts.py`, and the last two in `tests/delivery/test_states_after_restore.py`. The case with a restarted
gateway is expected to fail.
