# N42: one restored node replaced the configuration of an intact majority

**Found by** a model that tested the fix of [N41](N41-late-disk-after-a-restore.md).

**Symptom.** A cluster grew from one node to three. The first node was restored from before that, and accepted one change while alone. The other two adopted its configuration and exited. Queries returned 60 of 120 readings, and a revoked token was valid.

**Cause.** The recovery epoch ranked first, even if it came from a majority of earlier voters that is a minority of the present ones.

**Rejected.** Without the epoch, the restored node still prevails once its generation is higher.

**Fix.** Configurations are ordered first by the numbers of nodes that have joined and that have been removed. Both only grow within one history, and follow from stored fields. A proposal with lower numbers than the node's configuration is discarded: its rank would keep the majority's next proposals out of the acceptors.

**Cost.** The minority's changes are given up. Part of N41 is open again.

**Test.** `test_node_of_a_smaller_cluster_does_not_override_the_majority`. The script passes, also after growth from three nodes to five, with `--force` and 30 changes on two restored nodes.
