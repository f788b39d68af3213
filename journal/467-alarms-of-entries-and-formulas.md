# Alarms of entered and computed sensors

## Problem
The monitor takes blocks of symbols by address, and its state is per link. Entries are sparse, exact and often old. A computed sensor has inputs on other links, and a bound per value.

## Design
The owner of the sensor's own link follows the inputs with the class that streams use, and an entered sensor is the identity of itself. Rows become blocks under an error bound of 1e-12, at which the quantizer keeps a float's bits. So rules, persistence, rates of change, ids, the log and the failover are the existing code. Evaluating at the first input's owner would have saved a hop, but needed alarms at addresses that a link does not have.

- **Exactly once.** The evaluated ranges are the only position. They begin at `MIN_SECOND`, so a rate of change can reach before its rule, and a successor continues at the first gap.
- **Out of order.** An ordered stream would hold a crossing behind its gap. So an owner keeps its last 1,024 records, and a formula of one input also gets those after a gap: crossings, newest readings and envelopes. A formula of several inputs waits for the order, because their newest readings are of different seconds.
- **One series per formula period.** With one per sensor, the missing backlog of a replaced gauge kept its calibration from raising on the new gauge, until an operator abandoned it.
- **Recent** is four days, so that Friday's reading raises on Monday, or one interval if that is longer. The last eight gaps between entries stay unevaluated, so a backdated entry is an ordinary late reading.
- **Changes.** An active alarm is cancelled if the reading that raised it no longer does, and the newest reading is evaluated again. Cancelling at every change would end and raise alarms at each recalibration. Evaluating the whole changed range would repeat old occurrences.
- **Overdue** needs a declared interval, and a newest entry that is at most 30 days or three intervals old. Otherwise a load of 2,000 dismantled instruments would raise 2,000 reminders.
- **Bounds.** A computed value raises if the limit is within its own bound. A constant bound per sensor would be wrong for a rating curve.
- **Raw limits.** The gauge's owner inverts the LL and HH of each calibration in a thread, and merges them with the gauge's own. The edge reads the same rates, so it needed no change.

## Measurements
| | |
|---|---|
| Random block orders, newest readings and failovers against one pass in time order | 200 of 200 runs agree |
| A falling calibration with an HH, and no limit on its gauge: sample to the logged alarm | 1.1, 2.2, 1.1 and 1.1 s. A fifth crossing came while the alarm was still active, and was counted with its block, after 13 s. |
| The edge's process test with the limit on `2 * "weir" ^ 1.5` in place of the weir's | Passed, once; it is not in the suite |
| `add_reading` to the webhook | 0.5 to 0.7 s |

## What remains
- A formula of several inputs, which includes a temperature-compensated gauge, raises nothing during its inputs' backlog. That can be 12 hours after a day's radio outage. Only a limit on the gauge itself warns meanwhile.
- The owner of a gauge is not asked for the seconds before a crossing, as it is for the gauge's own persistence times and repeated crossings.
- A rate of change ignores the bounds of computed values.
- I did not change the three known issues of alarms. [337](337-derived-occurrences.md) shows that the second id cannot be avoided, and that the other two need rules and valid ranges that are dated by sample time.
