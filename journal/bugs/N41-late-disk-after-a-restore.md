# N41: a late disk undid the changes made after a restore

**Found by** a model that read the code.

**Symptom.** The whole cluster is restored, and a token is revoked. One node then starts with a disk from before the restore, and the token is valid again on all nodes. A node that returns after `--force` did the same.

**Cause.** Both fork the history, and the higher generation won.

**Rejected.**

| Idea | Problem |
|---|---|
| Order configurations by time | One automatic change in a rolled-back smaller cluster ([K13](K13-disk-of-a-smaller-cluster.md)) would replace the real configuration. |
| `restore` raises the generation | Restoring one node would roll back a running cluster. |
| The next proposal skips generations | Two proposals for one Paxos instance would have different generations. |

**Fix.** `restore` and a forced recovery promise a ballot whose high bits are a new *recovery epoch*. Ballots are already stored, and spread to all nodes. The first change by a user copies that epoch into the configuration, and configurations are ordered by epoch before generation. The nodes' own changes do not, so a surviving disk that starts a little late still supplies the newest configuration.

**Cost.** After that first change, the late disk's configuration is given up for good. Two restores that have no record of each other are ordered by their clocks.

**A later set of nodes.** Since [N42](N42-restored-minority.md), that outranks the epoch, so a late disk still undid the changes if a node had joined or been removed after both the backup and the offline copy. No order of configurations solves both bugs, but the nodes' answers do. The late node now discards its copy, as in [N64](N64-restore-undid-a-revocation.md), if the restored nodes outnumber its other answers and leave it no majority. If they outnumber them but a silent majority is possible, it waits, and sends its copy to none of them. `tests/control/test_forks.py` shows it.

**Silent nodes.** A model that tested that change found that it decided too early in both directions. After growth from two nodes to four, with two old disks, the first intact node to start discarded its copy and exited, and so did the second: a query returned 60 of 120 readings, and a revoked token was valid. After growth from three to five, two late disks won a tie against two restored nodes while the third was stopped. The decision is now stated for a complete set of answers, and is taken earlier only if the best and the worst case for the silent nodes agree. `test_no_answer_of_a_silent_node_changes_an_outcome` checks that for up to seven nodes.

The first draft assumed that every silent node answers eventually. One late disk of five would then have replaced a running cluster of two, on behalf of nodes that may no longer exist. The worst case therefore omits the silent nodes that the other history never listed. Counting those as possible rivals was rejected, since two old disks and a dead node of five would then block the cluster.

The cost is a wait if one disk from after growth from three nodes to four returns, and the fourth node does not. Its messages are those of two old disks among four nodes. `status` names the remedy.

**A majority waited.** A model that tested that rule restarted three restored nodes of five with one late disk, while the fifth node was dead. All four answered 503, since the dead node counted as a verified rival, and one of those defeated any number of unverified holders. A majority that has the latest change now keeps its copy against an unverified rival. The rows `aaab-` and `aaaab--` of `test_outcome_of_a_fork` show it.

Applying that only while no verified rival answers was rejected, since the silent node's answer could then change the result. Letting the majority defeat verified rivals alone was rejected too: two running nodes would lose their revocation to three diverged disks, and one diverged backup would wait although two of five nodes run. There are two costs. With five or more nodes, a copy with the later change waits where it was discarded, if the silent nodes can still produce that majority. And such a majority defeats a verified rival if an unverified one answers as well, as it already did after a restart of both.

**Removed nodes.** The same model restored five nodes, and started two disks from after the cluster had shrunk to three. They waited although every node answered, since they were a majority of their own set. Discarding for any rival was rejected: one restored backup of the larger set would have replaced two intact nodes. Discarding for a rival that has heard from a majority of the larger set was tried and undone. A review suspected, and real processes showed, that old disks of one member and two removed nodes form that majority. After `--force` and one change among those, both intact nodes discarded their copy, and a revoked token was valid on all three. The reports are the same in both situations, so the nodes wait until the operator chooses a side. Until then, the old disks still accept a token that only the waiting nodes have revoked. `test_disk_from_before_a_removal_does_not_replace_the_intact_majority` shows that nothing is discarded, and the row `aaB` of `test_outcome_of_a_fork_after_two_of_five_nodes_were_removed` is the expected failure.

**The message of `restore`** still said that a backup with a later set of nodes replaces the node's changes, although the node may discard it at its start. The operator then repeated the wrong side's revocations. It now says that either side can prevail. Naming the log event of a discard was not sufficient, since the node can also wait for the operator.

**Open.** Late disks that are a quorum of a shrunk cluster without any restored node, such as the last of three, prevail, and the restored nodes exit as removed. The messages are those of an intact node whose removed peers run again from old disks, and those must exit. `test_late_disk_of_a_shrunk_cluster_does_not_recover_without_the_restored_nodes` is the expected failure.

**Also open.** The late disk prevails if at least as many of its nodes answer without the restored history as with it, and all are a majority, as after growth from one node to two. The messages are then those of N42, where the late nodes are the intact cluster and hold readings of their own. `test_outcome_of_a_fork` has an expected failure for it.

**Test.** `tests/control/test_recovery_epochs.py`.

## Revocations accumulate

Every rule above only chooses a side, and the other side's revocations were lost with it. During a wait, each side accepted the tokens that only the other had revoked.

**Fix.** Each node keeps a grow-only set of revoked tokens beside the configuration, filled from the token log of every configuration that it has had. Each message of the configuration protocol has a checksum of the set. A node with another checksum replies with its set, even if it refuses the update, and gets the sender's with the next request. `backup` and `restore` merge the sets. `forks.py` is unchanged.

A token is identified by its fields in the log, so revocations of earlier releases count too. A token that is revoked and created again within one second is dated a second earlier.

| Rejected | Problem |
|---|---|
| The coordinator commits the other side's revocations | The log entry looks like a user's change. After a restore, a surviving disk with the newest configuration would become a rival, and be discarded. It also needs a quorum, which a waiting side lacks. |
| A file in `data/configuration` | The remedy for a wait deletes that directory. |
| Revoking every admin token | If the losing side replaced the admin token, the winner lacks its successor, and only an admin token can create one. The last ones therefore stayed valid, until [N230](N230-admin-lockout.md) removed that exception. |
| Accepting the set of a node that the copy has removed | A removed node, which may be compromised, could revoke every token. So a late disk that is a quorum by itself still undoes revocations, until a restored node is backed up and restored to it. |

**Cost.** 16 bytes per message, and one more synced file per revocation. The revocations of a trial restore apply to the cluster if its disk or backup is brought there. Sign-outs and other changes of the losing side are still given up.

**Tests.** `tests/control/test_revoked_tokens.py`, and `test_revocation_of_an_omitted_configuration_is_restored_and_backed_up`. Two tests of `test_forks.py` now cover the conditions of `_list_change_holders`; each fails if its condition is deleted.
