# T2: One dam's rule weakened another's `dead_link`

**Found by** a model that tested connectors. An advisory rule with a shorter timeout replaced the other dam's critical one.

**Cause.** The link took one trigger. `link_change` likewise took one dam's persistence time.

**Fix.** A link has the triggers of all its dams. The first that is due raises the alarm, and a more severe one raises it again and withdraws the acknowledgement.

A related lead was confirmed: a limited operator's rule for a sensor followed that id to another dam. The API now adds the sensor's dam to such a rule. Stored rules have no author, so earlier ones are unchanged.

**Cost.** None measured.

**Tests.** `tests/alarms/test_severity.py` and `tests/monitoring/test_moved_sensors.py`. `connectors/shared_link_rule.py` exits 0.
