# N61: the backup of a wiped node replaced the rules and tokens

**Found by** a model that tested backups. A single node lost its disk, got one new token, and was backed up. `backup` and a later `restore` exited 0, and the cluster had no alarm rule.

**Cause.** So that backups would follow a restore of an older backup, a lower generation with a later time won. A wiped node has that too.

**Fix.** That rule is deleted, since [N41](N41-late-disk-after-a-restore.md)'s recovery epoch now orders such a restore. The backup keeps its configuration, and exits 1 if the node's has changed. The first version lost the copy in `superseded/` after a restore, because the higher epoch looked like a successor.

**Open.** Once the wiped node's generation passes the backup's, it wins, as in 0.2.0. The backup's then moves to `superseded/` ([N45](N45-omitted-configuration.md)). A wiped node of a larger cluster also has a new disk and a higher generation, and must win.

**Tests.** `test_backup_of_an_erased_and_changed_node_keeps_the_earlier_settings`, whose second case is expected to fail. `test_backup_after_an_older_restore_has_the_later_configuration` now advances the epoch, as a user's change does, and so must erase the disk before the superseded history can prevail.
