# N105: an id that was added before its scheduled retirement began then, without a message

Found by a model that tested the fix of N73. An operator who added a failed device's id again got no readings until the scheduled date.

## Cause

`add-sensors` continues a series at its end, and did not check whether that had passed.

## Fix

The command cannot know whether the new device is meant for now or for that date. Beginning now would undo N73, and
refusing always would remove the only way to schedule another dam, kind or unit. So it refuses what `replace-sensors`
can express, and names both forms of that command. `replace-sensors --at` now accepts the time of the scheduled retirement.
Any other addition, and one within an hour of the retirement, is scheduled as before and prints its start.

The check uses the wall clock of the command's machine, so that `add-sensors` still needs no owner of the link.

## Test

`test_id_is_not_silently_added_at_its_scheduled_retirement` in `tests/client/test_register.py`.
