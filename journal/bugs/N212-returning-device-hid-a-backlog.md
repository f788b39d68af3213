# N212: a returning device turned its substitute's backlog into `no_reading`

Found by a model that tested the operator's tools. The substitute was off the air for its last 30 s, and the original returned with
`--reassign-flash`. Those 30 samples were never collected. Release 0.2.0 does the same.

## Cause

A reassigned flash was taken for that of the last predecessor. The start moved back over the backlog, and the original's downtime supplied it.

## Fix

If a predecessor with a backlog began after the flash, its last stored readings are compared with the flash. After a difference, the
start stays at that predecessor's end.

The first samples alone do not decide, since a retention horizon can advance the predecessor's. A backlog from before a restore was exempt at first,
since a repeated change must regain the seconds that its device provided. A model that tested this had the original's downtime replace 30
acknowledged readings. The start now moves back only to the device's first value in that backlog.

## Cost

That start is fixed once the device has sent the compared seconds, or the predecessor has delivered its backlog.

## Not covered

Nothing can be compared if the substitute has stored no reading. A spare that began after the predecessor is not compared either.
Both still supply the backlog.

## Test

`test_returning_device_leaves_the_backlog_to_its_substitute` in `tests/delivery/test_reused_flash.py`.
