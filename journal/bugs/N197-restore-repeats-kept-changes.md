# N197: the restore runbook repeated changes that the restore had kept

**Found by** a model that tested the operator's tools.

**Symptom.** After a restore, the operator repeated a `replace-sensors` or `rotate-link-key` from after the backup, as the runbook said. That locked out the running devices.

**Cause.** A later change of nodes had written the configuration to `cluster/`, so the restore had not undone the change, and did not say so.

**Fix.** `restore` prints the time of the configuration with which the node will start. The runbook repeats only later changes.

**Test.** `test_one_backup_restores_a_cluster_that_lost_every_disk` checks the printed time.

**Second find.** A model that tested the fix got no time after a restore with damage. It is now printed before the error.
The next tester found that its "only" then contradicted the error about two histories, so the line now refers to that list.
