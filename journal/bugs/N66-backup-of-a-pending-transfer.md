# N66: the backup of a node with a pending transfer lacked its readings

**Found by** a model that tested the fix of N71.

**Symptom.** A node was killed during its readdressing, backed up, wiped and restored. Both commands exited 0, and it served 0 of 1,800 readings.

**Cause.** The readings were only in `superseded/`, and `backup` ignored the source's `transfers/`.

**Fix.** `backup` merges the superseded store of an incomplete readdressing into the backup's store. That includes an interruption before the transfer was recorded.

**Test.** `test_backup_has_the_readings_of_an_interrupted_readdressing` in `tests/storage/test_diverged_histories.py`.
