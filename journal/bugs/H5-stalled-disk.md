# H5: a node with a stalled disk blocked new links

**Found by** a model that tested the core. With `fsync` blocked on one node of three, an added link never got a working owner.

**Cause.** `ConfigurationReplica.apply_update` held one lock while it merged and synced. After the first stalled write the node adopted no generation, while its lease lived on. It did not know the link that it was elected for, and as coordinator elected nobody.

**Fix.** Merging writes nothing. One task syncs the copy until the disk has all of it. A vote still waits for that task, but the node itself waits at most 3 s. The node keeps the encoding of the last fetched inventory, so it can pass that on before its disk has it.

**Rejected.** Revoking the lease on a stall would also move the links of a node whose disk is only slow, and each has its own rule for that.

**Cost.** One compressed inventory in memory.

**Test.** `tests/control/test_session.py`. The finder's script passes.
