# N43: a node of an earlier, smaller cluster did not catch up if it started first

**Found by** a model that tested the control plane.

**Symptom.** With no partition, the node kept its one-node configuration, and all three nodes answered with 60 of 120 readings.

**Cause.** The others joined its etcd, so it was live and the coordinator. Only absent nodes were sent the configuration, and only by the coordinator or a node without a lease.

**Fix.** Every node also compares versions with every other: at its start, when a node becomes live, and every 5 s. Each comparison is a separate operation, so a silent node delays no other.

**Cost.** One small request per pair of nodes and direction every 5 s.

**Test.** `test_node_of_a_one_node_cluster_catches_up_although_it_starts_first`.
