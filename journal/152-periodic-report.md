# The periodic report

## Problem
A month of 5,000 sensors is 13 billion readings. The report must compare them with limits that changed meanwhile, and account for every second.

## Decisions
The alternatives were not built.

| Choice | Instead of | Why |
|---|---|---|
| A node builds it | The command builds it from the API | The button and the command share one implementation. |
| One interval per range of constant limits, from the rollups | Daily aggregates | A limit that changed at noon would be compared with the morning's readings. |
| Undo the logged changes from the present rules | Replay the log from its start | The log's start expires with the readings, and 0.1.0 logged no rule. |
| A row per installation | A row per sensor | A replacement can change the error bound and the zero. |
| Open alarms, and the log from the period's start until now | The period's events | An alarm that lasts through the whole period has no event in it. |

`benchmarks/report.py` took 6.4, 2.5 and 3.6 s for 30 days of 80 sensors, on two cores with a load average of about 15.

Queries count no second outside a sensor's series. Summing their counts would have made a sensor that died on the 2nd look complete. The report counts the remainder as *before first reading* or *not received*.
