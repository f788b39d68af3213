# N48: `status` showed a node as recovered before its etcd member voted

**Found by** two models that tested failovers, as a lead. One node of three was restarted, and another was killed once `status` showed 0 under `Recovering`. etcd was then unavailable, and one failover took 31 s.

**Cause.** A member cannot tell whether its disk is old (003), so whenever the others have a quorum it discards its log and rejoins as a learner. That is intended. A learner does not count toward the quorum, so etcd needs both other members until the promotion. `Recovering` counted only replicas, which recover sooner. The second loss then destroyed the quorum, and the failover waited for a new etcd cluster.

**Fix.** A node reports that it is joining until it has recovered its configuration and its member has voted since it last started. The configuration matters because that of an old or empty disk can omit the node's replicas and member. Meanwhile `/cluster` lists all of the node's links as recovering, so programs that follow the earlier docs wait too.

**Measured** on three nodes with six links and no radio traffic: the seconds from the second kill until every link was available. The kill followed the first answer with no recovering links at once.

| Restart | 0.2.0 | Before | After, three runs each |
|---|---|---|---|
| SIGTERM | 13.9 | 14.2, 3.7 | 2.8 |
| SIGKILL | not run | 6.2 | 2.8 |
| Old disk | 39.2 | 5.9 | 2.6 to 2.7 |
| Empty disk | 39.5 | 8.2 | 2.5 to 2.9 |

In all eight runs without the fix, the member was in no quorum at the kill. Two control runs without the fix also waited for the node to have no problems, and took 2.7 and 2.9 s.

**Rejected.** Resuming the log of an apparently intact disk would let an old one vote (N25). Delaying the replicas' own recovery would make collection depend on etcd.

**Cost.** A node whose member cannot start stays under `Recovering`.

**Other signals.** The metric `node_recovering_links` at first counted only replicas, and now agrees with `status`. `/readyz` does not wait for the member, on purpose: clients call it before a change, and dashboards before they move to a node, and a node serves both through the other members. With a member that cannot start, they would refuse a working node.

**Test.** `test_restarted_node_is_recovering_until_its_etcd_member_votes` in `tests/processes/test_etcd_recovery.py`.
