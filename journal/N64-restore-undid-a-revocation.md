# N64: `restore` replaced a diverged configuration silently

**Found by** a model that tested the fix of [N45](N45-omitted-configuration.md).

**Symptom.** A token was revoked after a disk's rollback, or after going back to 0.2.0. A restore exited 0, and the token was valid again.

**Cause.** A backup with a higher version was taken for a successor. Neither trigger advances the recovery epoch.

**Fix.** A configuration records the generation of the latest change by a user. If the backup does not descend from that generation and has other settings, the node keeps its configuration and `restore` exits 1. A backup with a later set of nodes still prevails, and that is reported. Comparing the newest generation was rejected, since nodes also commit generations of their own.

**Limits.** The configurations are not merged. Any generation of an earlier release counts as a user's change. A fork is not detected if earlier releases wrote both sides. A node with an empty disk adopts the backup's configuration, and the other nodes then adopt it too.

**Tests.** `test_restore_keeps_a_change_of_the_node_with_a_lower_generation` and `test_restore_replaces_generations_without_a_change_by_a_user` in `tests/storage/test_diverged_settings.py`.

**Open.** Only `restore` checks for a fork, and an empty node has no configuration of its own to compare. `test_diverged_backup_does_not_silently_replace_the_copy_of_a_peer` is expected to fail.

A model that tested the fix showed the same on a node that was down during the revocation: the restores exited 1, 1 and 0, and the token was valid again.
