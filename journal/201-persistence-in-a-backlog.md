# A persistence time during a backlog

## Problem
[142](142-persistence.md) let a run span seconds that had not arrived, after twice `max_age`. During backfill, the last second of each block and a newest reading far ahead formed such a run. A signal beyond HH in every other second then raised critical alarms that it never raises without an outage.

## Options
| Option | Objection |
|---|---|
| Require more newest readings | Isolated samples cannot tell flutter from a steady signal, and periodic reports can all hit the same phase. |
| Wait for the backlog | A real excursion raises nothing for hours. |
| Drain the sensor's whole backlog first | The delay grows with the outage. |
| **Count only contiguous seconds, and fetch the last persistence time first** | A fluttering sensor costs some blocks out of order. |

Only the last was built. With 20 sensors at 64 bytes/s and an outage of 25 minutes, a steady excursion raised 62 s after the radio returned, and two fluttering sensors raised nothing. `a51c5a4` fails the same test with further alarms.
