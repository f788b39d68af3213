# N180: `backup` omitted the configurations in `data/superseded/`

**Found by** a model that read the code.

**Symptom.** A node had given up its configuration in a fork. `backup` exited 0, and wrote that directory without the configuration. A backup is promised to hold everything that the node had, and that file can be the only record of the changes that the operator has to repeat.

**Cause.** The loop was written when those directories held only readings.

**Fix.** The configuration is copied like the node's own: twice, with its credentials encrypted. If it is damaged, it is listed and the exit status is 1.

**Test.** `test_backup_has_the_configuration_that_lost_a_fork` in `tests/storage/test_diverged_settings.py`.
