# N64: `restore` replaced a diverged configuration silently

**Found by** a model that tested the fix of [N45](N45-omitted-configuration.md).

**Symptom.** A token was revoked after a disk's rollback, or after going back to 0.2.0. A restore exited 0, and the token was valid again.

**Cause.** A backup with a higher version was taken for a successor. Neither trigger advances the recovery epoch.

**Fix.** A configuration records the generation of the latest change by a user. If the backup does not descend from that generation and has other settings, the node keeps its configuration and `restore` exits 1. A backup with a later set of nodes still prevails, and that is reported. Comparing the newest generation was rejected, since nodes also commit generations of their own.

**Limits.** The configurations are not merged. Any generation of an earlier release counts as a user's change.

**Tests.** `test_restore_keeps_a_change_of_the_node_with_a_lower_generation` and `test_restore_replaces_generations_without_a_change_by_a_user` in `tests/storage/test_diverged_settings.py`.

## A node without the change

Only `restore` checked for a fork. A node with an empty disk adopted the backup's configuration, and the other nodes then adopted it too. A model that tested the fix showed the same on a node that was down during the revocation: the restores exited 1, 1 and 0, and the token was valid again.

**Rejected.**

| Idea | Problem |
|---|---|
| `restore` asks the running nodes | They may be stopped or unreachable at that moment, and a late disk is never restored. |
| Order configurations by the time of the latest change | A backup of a trial restore can be later than the cluster's last change. |
| The cluster commits a generation that outranks the other history | It needs a quorum, which the restored node may be part of, and a later set of nodes cannot be outranked. |

**Fix.** Each message of the configuration protocol names the latest change by a user in its sender's copy. Until a node has recovered, a copy that lacks another node's change is neither sent to that node nor counted by it. The node first compares all the answers (`configuration/forks.py`). It discards its copy and its proposal if no recovered node shares them, and the other history is on a recovered node, is on a majority, or has the later change. That equals the loss of its disk, which the protocol tolerates. It keeps the discarded copy in `data/superseded/`, so `status` reports it.

The first version let a node refuse the ballot of a copy that it had just beaten, so it never recovered. The result is now recorded before the fetch. It also trusted every recovered node, although one that had been paused during the revocation could adopt the backup's copy and then impose it. A copy from an unverified node is now unverified until a quorum has answered. If the backup's history had replaced a live node, the restored node made that node exit as removed, and did not count it. An unchecked node now only refuses such a node, and counts a majority of the other history's nodes.

A model that tested this showed that the start order decided. With all three nodes stopped, a trial restore's backup on one node had the later change, and won against the first intact node to start. The second would have completed a majority. The node now waits if a silent node can change the result, as in [N41](N41-late-disk-after-a-restore.md). It does not wait without a rival, or for an unverified rival with no recorded change, which can be an ancestor from 0.2.0. Nor does it wait for a node that may have verified the same copy, which passes that copy on in any case. Waiting for one would stop a cluster of three with one dead node and one diverged backup.

On real processes, that wait left no node that could answer `status`, so the remedy was invisible. It is now also in the 503 response. A smaller cluster that did not list the waiting node reported itself healthy, so that node's queries now name its rivals, and they report the problem too.

**Limits.** A backup with a later set of nodes can leave its node waiting for them, until the operator deletes its copy. That remedy first failed on real processes, because the node had rewritten the administrator's copy with the unchecked one. If every node with the change is unreachable until the restored node has recovered, the backup prevails. That takes more old disks than a change is promised to survive.

The wait also stopped a majority that agreed, if it faced one late disk and one dead node of five. [N41](N41-late-disk-after-a-restore.md) describes that fix.

**Open.** A model that tested the wait shrank four nodes to three, and gave one the backup of a trial restore from before the removal, with a later change. All three answer 503 until the operator chooses a side. The two intact nodes receive the same messages as two late disks in a cluster that was restored to four nodes, since they never ask the node that they have removed. Querying it would not help. The two cases are one sequence of events: a node is removed, all stop, the earlier set is restored and confirms a change, and two disks from before the restore start with one from after it. Only the operator knows whether that restore was a trial, and either automatic choice gives up a confirmed change. Keeping the copy against a rival that has reached no majority was rejected, since after a power failure the late disks would win by starting first. So the wait remains, but both sides now [refuse all revoked tokens](N41-late-disk-after-a-restore.md#revocations-accumulate). The row `aab` of `test_outcome_of_a_fork_after_two_of_five_nodes_were_removed` is the expected failure.

**Tests.** `tests/control/test_forks.py`.

## Both sides written by 0.2.0

That release recorded no ancestors, but an ancestor is not later than its descendant. A lower generation with a later time now counts as a fork. A fast clock gives the same evidence, so it makes `restore` keep the node's configuration and exit 1, but discards a copy only in favour of a recovered node. So does an entry of the token log that the other side lacks, which covers revocations with any clock. The case `both` of the first test shows the fix.

**Open.** If the node's side changed no token, and its last change is both lower and earlier than the backup's, its stored fields are those of an ancestor. `test_restore_reports_a_fork_of_the_old_release_whose_backup_changed_last` has the expected failure.
