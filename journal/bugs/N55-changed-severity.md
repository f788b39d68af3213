# N55: A changed severity hid or delayed notifications

**Found by** a model that tested alarms.

| Symptom | Cause | Fix |
|---|---|---|
| A channel for critical alarms never got the end of one that was lowered to a warning. | The filter used the severity after the event. | An alarm records its greatest severity, and the filter uses that. |
| A warning that became critical waited 286 s for its email. | `limit_changed` was never urgent. | It has its alarm's severity. |

**Cost.** One more field per alarm.

**Tests.** `test_change_to_critical_is_as_urgent_as_a_critical_raise` and `test_channel_that_got_an_alarm_gets_its_end_at_a_lower_severity` in `tests/alarms/test_severity.py`.

## Regression: a channel for critical alarms gets advisory occurrences

**Found by** a model that tested the fix. A critical alarm had cleared, unacknowledged. Its rule became advisory, and the channel got each later `raised` and `cleared`. 0.2.0 sends none.

**Cause.** `_continue_alarm` in `alarms/table.py` passes `former_severity` to later occurrences.

**Fix.** Only an active alarm passes it on. The channels have had the end of an inactive one.

**Test.** `test_critical_channel_omits_an_occurrence_under_a_lowered_rule`.

**Regression.** A model that tested the filter by occurrence shelved a critical alarm, lowered its rule and let it recur. The critical channel never got its end, because the `cleared` under the shelf had been silent. A shelved alarm now keeps its former severity. `test_critical_channel_gets_the_end_of_a_shelved_alarm_*` shows it.
