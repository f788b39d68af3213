# M9: Rule changes did not reach active alarms

**Found by** a model that tested alarms. A rule that became critical left `no_data` a warning and a shelved alarm silent. A changed limit lost a later peak.

**Cause.** Only the triggers of values were updated, a shelf survived that, and the persistence run started again, which hid the readings.

**Fix.** Timeouts and drift alarms take the new trigger too, a higher severity ends the shelf, and an active alarm keeps a raised run.

**Cost.** None measured.

**Tests.** `tests/alarms/test_severity.py`. `alarms/rule_change_on_active_alarm.py` exits 0.
