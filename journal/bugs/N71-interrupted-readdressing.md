# N71: an interrupted readdressing was not completed

Found by a model that tested the operator's tools. A backup was killed while it adopted the node's addresses.
After a rerun and a restore, both with exit status 0, 400 of 2,200 readings were served.

## Cause

`readdress_link` replaces the identities before it copies readings from `superseded/` to their new addresses. After
that, neither a rerun nor a node saw a conflict. Separately, a full disk left a manifest that listed removed
segments, and the rerun reported those as lost.

## Fix

A file in `transfers/` is synced before the identities change, and removed after the copy. A backup first completes
a pending transfer. A node treats it as a conflict, so the link stays suspended until then. Readdressing syncs the
manifest before it deletes a segment.

## Test

`test_backup_that_filled_its_disk_while_readdressing_can_be_repeated` and `test_interrupted_readdressing_can_be_repeated`
in `tests/storage/test_diverged_histories.py`. The latter used to make the missing copy itself.
