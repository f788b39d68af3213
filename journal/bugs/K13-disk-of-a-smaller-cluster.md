# K13: a disk from a cluster of other nodes

Known from `replication.md`. A node with an empty or old `data/` starts from `node-NN/configuration`. Unless the operator had
copied that again after adding nodes, the node could take a minority for a majority.

Each node now rewrites that copy itself, 5 to 10 s after the set of nodes changes. The delay keeps it from writing
together with the command on the administrator's machine. `test_node_knows_added_nodes_after_the_loss_of_its_data` shows it.

Still open: the whole directories of a majority of the earlier cluster are rolled back, and they are cut off from the
others. Their files and messages are then those of an ordinary restart of the earlier cluster, so no rule can tell the two
apart. A wait at start-up was considered, and does not help under a partition. `tests/control/test_provisioned_copy.py` has an
expected failure for it.

A review against "catches up before it votes or answers" found no further part to fix. The rolled-back directories have no
address of a later node, and the later nodes send them the configuration while they can reach them. That review missed
[N43](N43-outdated-coordinator.md): they did not send it to a live node.

The comparison of forks ([N64](N64-restore-undid-a-revocation.md)) does not help either, since it needs an answer from a later node. A rolled-back
majority that hears from none has the same files and messages as in a run where the cluster never grew, in which it must answer.

**Proof.** In run 1, a majority of the cluster is stopped at time t, and restarted. In run 2, the cluster grows after t, that majority's directories are replaced by their copies from t, and all other nodes and gateways are cut off. The restarted nodes have the same files and get the same messages in both runs. They must answer in run 1, so they answer in run 2. Only state outside those directories could differ, and a snapshot of the machine includes that too. The [set of revoked tokens](N41-late-disk-after-a-restore.md#revocations-accumulate) now keeps their revocations when their changes are given up.
