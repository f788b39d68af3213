# N198: after a restore as root, the nodes discarded the restored rules and tokens

**Found by** a model that tested the operator's tools.

**Symptom.** The readings were served and `status` was healthy, with the initial configuration.

**Cause.** The restored files had mode 0600 and another owner. A node took any `OSError` for damage, and fell back to its provisioned copy.

**Fix.** A node that may not read a configuration file refuses to start, and names the file and the remedy.

**Rejected.** Having `restore` change the owner. The node's user is not always the owner of its directory.

**Test.** `test_file_of_another_user_is_not_taken_for_damage`.
