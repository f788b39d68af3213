# N76: a flipped bit in the write mark made all downtime `lost`

Found by a model that tested the operator's tools. 40 s of downtime were `lost` instead of `no_reading`.

## Cause

The mark had no redundancy, so a damaged one looked like that of a copied file.

## Fix

The mark has two copies, and one that matches suffices. A checksum was rejected: it would detect the damage, but leave
only the newest sample's time to judge the file by. A file of an earlier release has one copy until its first start.

## Test

`test_flipped_bit_in_the_write_mark_is_not_taken_for_a_copy` in `tests/devices/test_file_flash.py`.
