# N19: overlapping or interrupted node commands left the cluster directory wrong

**Found by** a model that tested the operator's tools. After two concurrent `add-nodes`, `nodes.json` lacked a live node and `ca.pem` excluded it. A repeated `add-nodes` left the first node without keys, and added another.

**Cause.** Each command wrote the directory from its own commit, in any order.

**Fix.** A lock on the directory covers each commit and its files, also for the key commands. `add-nodes` completes joining nodes on the same hosts that the directory lacks.

**Cost.** These commands wait for each other.

**Test.** `tests/control/test_directory_updates.py`.
The first version of the overlap test paused `cluster init` instead of the command, and passed without the lock.

A model that tested the fix ran another `add-nodes` before the repetition. That wrote the unfinished node's address, so a node now also needs a certificate to count as written.
