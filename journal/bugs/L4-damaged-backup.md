# L4: damage that `backup` and `restore` did not report

Found by a model that tested backups. A flipped bit in `log.sqlite`, or an empty file, restored 0 of 240 readings with
exit status 0. A node's damaged configuration was backed up as the initial one, and a backup's blocked its readings.

## Cause

`VACUUM INTO` copies whatever rows the b-tree yields, and an empty file is a valid database. The configuration's loader
falls back silently. Damaging each file in turn showed two more: nothing revealed a deleted archive directory, and
SQLite ignores a damaged WAL frame and all later ones. As a lead said, `--verify` did not report what it could not replace.

## Fix

- The source gets the checks that a node applies to its own log, and the WAL's checksums are verified.
- Reporting alone would have skipped the whole log, with the alarm log, for one bit. `storage/salvage.py` finds the
  entries in the raw pages by their own checksums. Python's `sqlite3` has no interface to SQLite's recovery extension.
- A segment with a damaged index is rebuilt from its Parquet file, with page checksums, and the manifest's coverage.
- A backup lists its coverage in `store/contents`, and both commands compare against that and the manifests.
- A backup has two copies of the configuration, and damage to a node's copy is listed.

## Cost and limits

One `quick_check` of the log per command. A segment that lacks both its index and its manifest is only listed.

## Tests

`tests/storage/test_backup_completeness.py`. The script exits 0.

A model that tested the fix found that an intact WAL was reported as damaged after a crash. SQLite reuses the file, and the old frames
still continue each other's checksums. A frame with another salt now counts only if it continues a valid one
(`test_reused_wal_of_a_crashed_node_is_no_damage`).
