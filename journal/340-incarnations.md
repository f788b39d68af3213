# A restore or a forced recovery begins an incarnation

## Problem
At `5d861fb`, a restore forked the configuration's history, and the nodes chose a side by membership counts, wall clocks and assumptions about silent nodes. Seven bug entries (N41, N42, N45, N61, N64, N230, N231) each added a rule, and five known issues remained. N64 shows why: "a trial restore's backup returns" and "two late disks return" are one sequence of messages. Only the operator knows which it was. Since a choice could undo a revocation, a second, grow-only set of revoked tokens travelled beside the configuration.

## Decision
Record the operator's choice, and choose nothing else.

- An incarnation is `(number, nonce)`. It replaces the recovery epoch under the same key, so the nodes of an upgraded cluster agree on `(their epoch, 0)` without a migration.
- Every connection begins with a `Hello`. Only the configuration's own channels cross incarnations.
- A disk is a member, restored, rejoining or superseded, by a file in `data/configuration`. Only a member votes.
- One operation, `begin_incarnation`, serves the restore, `--force` and `cluster recover`: invite the nodes that answer, then send them the first generation. A disk without an invitation exits when it meets the result.
- A restored disk joins members that intersect every majority. Otherwise the restored nodes begin an incarnation once *all* voters have answered, since nothing is then left to decide.

## Options that lost

| Option | Why not |
|---|---|
| `restore` itself creates the incarnation, as etcd does | It runs once per node, on different hosts and with different backups, so the nodes would not agree. Restoring one node would also fence a live cluster. |
| Always require `cluster recover` after a restore | It breaks the released runbook for no gain when every node answers. |
| Drop all tokens, as the design review proposed | Every consumer would need a new secret during a disaster. Suspension is as safe, and `token reinstate` is one command. |
| Keep the tokens under `--force`, since a majority answered | A rolled-back disk in that majority is the case for which `--force` exists. |
| Add the token of `client.toml` if the backup lacks it | The log has no hashes, so "created after the backup" and "revoked before it" look alike. It is only kept. |
| Replace the admin token at every restore | Stricter, but it stops every running client that uses `client.toml`. The remaining hole needs a `client.toml` *and* a backup from before that token's revocation. |
| Founders first leave their incarnation, and then adopt the new one | One adopts the old incarnation again from a founder that has not left yet. An invitation changes nothing until the generation arrives. |
| Close a connection whose incarnations differ | A gateway must learn when a node becomes confirmed, so each would reconnect five times a second. The `Hello` is repeated instead. |
| Any later `Hello` stops a node | One stolen gateway or removed node could then stop the cluster for good. Only a confirmed node or the administrator can. |
| Given-up nodes become `joining` | They can still register in etcd, which would make them voters again. They are removed, and their certificates revoked. |
| Keep `replica_count` on the last site | Seven of 20 nodes would need 2.9 times their disk. It is scaled with the nodes. |
| A hash of the content | Encrypted credentials, and the repair of 0.1.0's placements, change the content of one generation. The hash covers the generation, its time and its parent's hash. |
| Only the parent's hash | A node that is two generations behind could not be checked. A generation keeps 1,000, as it kept 1,000 times before. |

## Wrong guesses of the first draft, found by reading
- Empty nodes that start first form a majority with the administrator's copy, and then looked like intact members, which would have discarded the backup. A node that started empty and has adopted nothing counts only if it has all that the backup has.
- On the last site, an owner that stays would have continued its collector, although the other sites had other owners and rates meanwhile. A new incarnation ends every ownership, and has the sensors report their rates.
- A gateway kept a replica set of the lost sites if its version was one or two higher. Versions now begin at the incarnation's number times 1,024.

## Found on real processes
- The last site had owners 31 s after the command, since its etcd member waited for a quorum of the lost sites. It now discards its log at a new incarnation: 6.8 s, and a new reading after 18 s instead of 56. That is one run each, with one of three nodes left, a restarted gateway and `max_age` 10.
- The last node of a shrunk cluster is a majority by itself, and answered the administrator before the restored nodes had. A session now awaits the nodes that a reply does not list.
- That node takes the restored ones for removed, so it runs until the administrator's next command reaches it. `status` names it, and gateways refuse it.

## Size
The change removed 1,141 lines of source and added 1,356, so the aim of clearly shorter code is missed. About 370 of the added lines are new functions, `cluster recover` and `token reinstate`. What shrank is the number of rules: no clock or count of nodes decides between histories. Most of the remaining cases in `local_copy.py` exist so that the released runbook, "restore and start", needs no further command.

## Costs and limits
- A node no longer rewrites `node-NN/configuration`. An erased node whose copy is from a one-node cluster answers as that cluster until another node reaches it, normally within 0.5 s.
- If such a node is *restored* from a backup of that time, and no other node reaches it for 3 s, it begins an incarnation, and the others stop. No data is lost; the runbook "the restore was a mistake" undoes it.
- Only tokens are suspended. A restore also undoes the removal of a node, the revocation of an edge and the rotation of a key, which the operator repeats.
- Generations of the earlier releases have no hashes, so a divergence among them is found only by equal generations or by the installations. `restore` therefore replaces a node's own changes only with a recorded descendant.

## For the whole-cluster restore
Write each node's configuration with `save_disk_state(RESTORED)`, as `restore_backup` does, and start the nodes. `Recovery` is the place for other hosts or further choices.

## Evidence
- `tests/control/test_recovery_simulation.py`: 600 seeds of 8 episodes each passed, with 3 to 7 nodes. Two injected defects are detected.
- `tests/cluster/test_last_site.py` with the data plane and sensors, and `tests/processes/test_{restore,last_site}.py` on real processes.
- The scripts of L1, L4, L5, L7, L11, H1, H7 and W7 pass unchanged.
- A cluster that `5d861fb` had restored, with a revocation only in `revoked-tokens.bin`, was upgraded once by a script: its nodes agreed, and the token stayed invalid.
