# N45: `restore` omitted a newer configuration silently, and the next backup erased it

**Found by** a model that tested the fix of [N41](N41-late-disk-after-a-restore.md).

**Symptom.** After the restore of an older backup and one change, the restore of a newer one exited 0 without its revocation. The next backup overwrote its configuration.

**Cause.** Both commands took a lower version for an ancestor. The epoch cannot tell: an ancestor has a lower one too, and a fork may have the same.

**Fix.** A configuration records the times of its last 1,000 ancestors. `restore` exits 1 if it omits one that is no ancestor and has other settings or sensors. `backup` moves one that is no ancestor to `superseded/`. The first version also reported installations that had only been repeated at another time, and failed on the time -1 of a restore without credentials. Existing tests showed both.

**Cost.** Up to 8 kB in the configuration. The two are not merged. Beyond 1,000 generations, only the epochs are compared.

**Test.** `tests/storage/test_diverged_settings.py`.
