# Three suspicions about the dashboard, all confirmed

**Found by.** A model that tested the dashboard.

| Symptom and cause | Fix | Test in `test_dashboard_values.py` |
|---|---|---|
| An unknown zone in the URL silently became UTC. | The banner names it. | `test_unknown_time_zone_is_reported` |
| The map took its rings from the list of the 1,000 most urgent alarms. | It requests the rest, at the cost of a larger response during a flood. | `test_map_has_a_ring_for_every_alarm` |
| `Math.abs(null)` coloured unknown drift as 0. | It is a grey cross. | `test_map_does_not_colour_unknown_drift` |
