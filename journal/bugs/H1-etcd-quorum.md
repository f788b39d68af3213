# H1: removing a dead node destroyed etcd's quorum

**Found by** a model that tested the core. With one node of three dead, `set --replicas 2` and `remove-node` left etcd on one live and one dead node. No failover or command worked afterwards.

**Cause.** `_move_etcd_member` removed members in the order of their names. It could also choose a dead member that had not yet expired as the only one to keep, which the report did not mention. Every change needs the lock in etcd, so nothing could undo it.

**Fix.** Dead members leave first, at most a minority of the chosen ones is dead, and a step is taken only if a majority of its result is live. In addition, a majority of the nodes that has not reached a majority of etcd's nodes for 30 s moves etcd to its own nodes, by Paxos without the lock. That recovers a cluster which is already in this state, and also a large cluster that has lost three of its five etcd nodes for good.

**Wrong guess.** The first test expected every drain to finish. With two dead nodes and one live one remaining, the last drained member must stay until the dead ones expire or return.

**Cost.** A node without a lease pings all nodes every 3 s. During a long partition, a minority with the old etcd can elect its own owners, which epochs make harmless.

**Tests.** `tests/control/test_etcd_members.py` and `tests/processes/test_etcd_recovery.py`.
