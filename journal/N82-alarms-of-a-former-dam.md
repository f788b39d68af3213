# N82: a link's alarms still belonged to a dam that had left the link

**Found by** a model that tested alarms. That dam's channel got `dead_link`, and the other dam's operator could not acknowledge it.

**Cause.** A link's alarm concerned every installation that the link had ever had.

**Fix.** It omits those that had ended before its newest occurrence. The current time was rejected as the criterion: a dam that got the raise must also get the end. Queries of the log now use the same selection.

**Test.** `tests/alarms/test_link_alarms.py`.
