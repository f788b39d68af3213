# N61: the backup of a wiped node replaced the rules and tokens

**Found by** a model that tested backups. A single node lost its disk, got one new token, and was backed up. `backup` and a later `restore` exited 0, and the cluster had no alarm rule.

**Cause.** So that backups would follow a restore of an older backup, a lower generation with a later time won. A wiped node has that too.

**Fix.** That rule is deleted, since [N41](N41-late-disk-after-a-restore.md)'s recovery epoch now orders such a restore. The backup keeps its configuration, and exits 1 if the node's has changed. The first version lost the copy in `superseded/` after a restore, because the higher epoch looked like a successor.

**A higher generation.** Once the wiped node's generation passed the backup's, it still won, with exit status 0. A wiped node of a larger cluster must win, but its configuration descends from the backup's. The backup now keeps its configuration if the node's lacks its latest change by a user, has no later recovery epoch, and shares no generation with it after the administrator's copy. If the node also has new sensors, the backup must follow its addresses, so it moves its configuration to `superseded/` and exits 1 once.

Refusing every fork was rejected: after a rollback, the backups would lack all later revocations.

**Tests.** `test_backup_of_an_erased_and_changed_node_keeps_the_earlier_settings` and the test after it. `test_backup_after_an_older_restore_has_the_later_configuration` advances the epoch, as a user's change does, and so must erase the disk before the superseded history can prevail.
