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

**Open.** Since [N42](N42-restored-minority.md), a later set of nodes outranks the epoch. A late disk therefore still undoes the changes if a node joined or was removed after both the backup and the offline copy. The two configurations are the same as in N42, where the other must prevail, so no order of configurations solves both. The test file has an expected failure for it.

**Test.** `tests/control/test_recovery_epochs.py`.
