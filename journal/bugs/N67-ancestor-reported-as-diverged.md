# N67: `restore` reported an ancestor from 0.2.0 as diverged

**Found by** a model that tested the fix of [N45](N45-omitted-configuration.md), which caused it.

**Symptom.** After an upgrade, a restore and one change, the restore of a backup of 0.2.0 exited 1, although the history was linear.

**Cause.** An unrecorded generation counted as an ancestor only with the same recovery epoch, and 0.2.0 recorded none.

**Fix.** The epochs must be equal only if the record has been truncated, at 1,000 generations. The message now says "may have".

**Test.** `test_backup_from_before_the_recorded_ancestors_is_not_reported` in `tests/storage/test_diverged_settings.py`.
