# N55: A changed severity hid or delayed notifications

**Found by** a model that tested alarms.

| Symptom | Cause | Fix |
|---|---|---|
| A channel for critical alarms never got the end of one that was lowered to a warning. | The filter used the severity after the event. | An alarm records its greatest severity, and the filter uses that. |
| A warning that became critical waited 286 s for its email. | `limit_changed` was never urgent. | It has its alarm's severity. |

**Cost.** One more field per alarm.

**Tests.** The last two in `tests/alarms/test_severity.py`.
