# N46: a sign-out without a majority was lost when its node restarted

**Found by** a model that tested the control plane. The browser's session on another host stayed valid.

**Cause.** Uncommitted sign-outs were only in memory.

**Fix.** The node writes them to `data/sign-outs.bin`, and commits them after its next start. The response waits at most 1 s for the disk.

**Test.** `test_sign_out_without_a_majority_survives_a_restart`. It fails if the file is not written.
