# N82: a link's alarms still belonged to a dam that had left the link

**Found by** a model that tested alarms. That dam's channel got `dead_link`, and the other dam's operator could not acknowledge it.

**Cause.** A link's alarm concerned every installation that the link had ever had.

**Fix.** It omits those that had ended before its newest occurrence. The current time was rejected as the criterion: a dam that got the raise must also get the end. Queries of the log now use the same selection.

**Test.** `tests/alarms/test_link_alarms.py`.

## Regressions of that fix

Found by a model that tested the alarm fixes.

**Symptom.** A dam left a dead link with `--at` the time of the failure. Its channel had got the raise, and never got the end.

**Cause.** The selection used the current inventory, which a backdated move changes.

**Fix.** Each occurrence stores `former_dams` at its raise, and only those can be omitted. An alarm of an earlier release omits none.

**Test.** `test_backdated_move_does_not_remove_a_dam_from_a_raised_alarm`.
