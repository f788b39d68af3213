# N210: a returning device erased its substitute's readings

Found by a model that tested the operator's tools. A device was replaced for a calibration, and later returned with `--reassign-flash`.
The link had been restored once, before either change. All 33 readings of the substitute became `no_reading`, or took the values of the bench.

## Cause

The mark of a restored link is permanent. With it, a replacing device's reassigned samples counted as those of an undone installation
([L3](L3-redating-hides-readings.md)), which replace the predecessor's readings.

## Fix

A restore records its time and the end of the restored readings. `_may_replace_readings` requires a first sample between the two, and
after that of each predecessor whose readings it overlaps. A start in a newer backup, or one that the gateway has kept, is evidence too.
Without evidence, the samples only supply what the predecessor has not delivered.

## Rejected

- The time of the restore alone: the returning flash begins before that.
- Only the order of the first samples, as in 0.2.0: a spare usually begins after the device that it replaces.
- Only the gateway's starts: a loss of all nodes can restart the gateway too.

## Cost

The old device's stored readings stay after a repeated change if the new device's first sample is outside that range. That holds for a
flash that predates the backup, a clock that is behind at the restore, and a disk that goes back without `rokstad restore`. It also holds for a
start that a fast clock has put in the future ([L8](L8-slow-clock-ends-installation.md)). A query by address returns the other samples.

## Still open

A restore does not know which changes it undoes. A spare whose flash begins between a backup and its restore, and after the old device's,
looks like the device of a repeated change. Its samples replace stored readings, as they did in 0.2.0 without any restore.

## Tests

`tests/delivery/test_reused_flash.py`, with an expected failure for the open case, and `test_restore_records_the_seconds_since_the_backup`.

**Regressions.** A model that tested the fix found two repeated replacements that kept the old device's readings.

- After a second restore, the range began at the newest reading of the node, which had collected since the first. It now begins at the backup's newest reading. The cost is that a restore to an intact node also opens that range (`test_restore_records_the_seconds_since_the_backup`).
- A link that was added after the backup had no range. It now uses the time of the cluster's recovery epoch (`test_repeated_change_moves_back_on_a_link_that_no_backup_has`).
