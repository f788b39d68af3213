# N75: a scheduled move removed a live sensor's reading from `latest`

Found by a model that tested clients' histories. With `partial=true`, the reading was null while the future link
was unavailable. No release has this bug.

## Cause

`build_latest_list` dropped the reading for every later installation on an unavailable link.

## Fix

It does so only once that installation has begun, by the time of the link that has the reading.

## Test

`test_latest_has_the_old_devices_reading_until_its_move_to_an_unavailable_link` in `tests/delivery/test_outdated_owner.py`.
