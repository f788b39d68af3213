# N232: a running node did not repair `revoked-tokens.bin`

**Found by** a model that tested the accumulation of revocations.

**Symptom.** After the file was damaged, `backup` exited 1 until the node was restarted.

**Cause.** The node read the file only at its start and after a new revocation.

**Fix.** It reads the file every 10 s, and rewrites it from memory if it is damaged or incomplete.

**Test.** `test_running_store_repairs_its_file` in `tests/control/test_revoked_tokens.py`.
