# Revocations, removed nodes and the browsers' authority

## When a revocation is complete
With three nodes and one down, a revocation is on two disks. One rollback then gives a majority without it.

| Option | Objection |
|---|---|
| Accept tokens only once the configuration has provably recovered | After a restart with one node missing, the whole API would be down. |
| Confirm a revocation only when all nodes have it | A leaked token could not be revoked during a fault. |
| Report it as complete once no tolerated rollback can undo it | With seven nodes that allows one without it. If that node is partitioned rather than dead, it still accepts the token. |
| **Take effect at a majority, and report it as incomplete until all voters have it** | A dead node keeps the report open until it is removed. |

Nodes count only if they all hold it in one check, and again in a second round. Confirmations accumulated over time could include a node that has been rolled back since.

## A removed node
Refusing every name that the configuration lacks does not work: a node with an old disk must accept newer nodes. Names are never reused, so the removed ones follow from `next_node_index`, also for removals by 0.1.0. The check is made for each frame, which covers open connections. It has its own reply, because a removed node that restarts used to learn of its removal by reading the configuration.

etcd can refuse certificates only by serial number, and a node has several after renewals. The administrator's directory now keeps each certificate, and the removal command carries the serials. etcd does not verify the list's signature, so each node writes its own list and the authority's key stays with the administrator.

## Name constraints
| Option | Objection |
|---|---|
| Constrain the one authority to the initial hosts | Adding a host needs new files on every node and gateway first, and restarts etcd. |
| A second authority and identity for the API | Another key on each node, and a rotation for every existing cluster. |
| **Two certificates of the same key: constrained for consumers, unconstrained inside the cluster** | Consumers need the new file to reach an added host. They need its URL anyway. |

A verifier applies the constraints of its own trust anchor, so presenting the unconstrained certificate as an intermediate gains nothing; a test does that. A cluster of 0.1.0 needs no new key. Every node certificate also has an internal name, so excluding that name makes consumers refuse a removed node even if its host stays in use.
