# N70: a transient read error was taken for damage

Found by a model that tested the operator's tools. One read of `log.sqlite` that failed with `EIO` moved the intact
log to `quarantine/`. A single node served 0 of 600 readings, and `restore` dropped 400 with exit status 0.

## Cause

SQLite reports some failed reads as corruption, and one such result replaced the log by an empty one.
`open_stored_file` also took one `EIO` for damage, for segments, manifests and identities.

## Fix

- The log is replaced only if a second attempt to open it also finds corruption. During an outage of the disk, that
  attempt fails at its first read, and the node exits.
- The intact entries of a replaced log are copied to the new one. `restore` reports the replacement.
- `open_stored_file` tries a read three times. If no other file of the directory is readable, it raises `StorageError`
  and records no damage.

Never counting `EIO` as damage was rejected, since a bad sector would then not be repaired from peers.
A log with a permanently unreadable sector, or a crash during the replacement, leaves the entries only in `quarantine/`.

## Test

`tests/storage/test_read_errors.py` fails each read of a start, a query and a scrub, once and from then on.
