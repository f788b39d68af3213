# Drift surveillance apart from the coding predictor

## Problem
In 0.1.0 the drift detector read the residuals of the coding predictor, which must adapt quickly. All three alarms of `generate --failing-seals` cleared within 30 minutes, one while its sensor ran from 81 to 22 L/min. `irregular` reported up to 55 healthy sensors, and a bridge recording made 123 reports.

## What is replicated
| Option | Verdict |
|---|---|
| Checkpoint the models periodically | Not built. About 100 KB per link by estimate, which is over a byte per reading at one write in 5 minutes. |
| Store the expected values as a series | Not built. State records are held in memory and exchanged at every failover. |
| Replicate only frozen references and acceptances; derive the rest from stored readings | Chosen. A healthy link writes nothing, and an upgraded cluster has a week of history at once. The price is that a healthy sensor's past series is computed with its present reference. |

A reference is a factor model of the sensor and 16 neighbours, not a list of weights. Fixed weights fail once a neighbour is silent or faulty, and a reference must last for weeks.

## Sudden departures
Waiting for every neighbour's block adds a whole block to each report. A row of ten-second means is therefore judged once a quarter of it is known, and again as it fills. Learning lags by 90 s, so a departure is reported before it is learned.

| Failure | Cause | Fix |
|---|---|---|
| The lake raised 7 alarms | Its thermistors really diverge at the thermocline, and its scores have heavy tails | The threshold follows the group's own 99th percentile. With a more cautious noise estimate and a cap on single alarms: 5, and 3 after the rows below. |
| Noise of 0.22 instead of 0.03 after 15 minutes | A missed factor inflated the scales, and whitening by them hid that factor from the next fit | The noise edge is scaled by what the components leave over |
| That fix took the DAS recording from 1 alarm to 31 | Waves hit many channels in turn, so no single row had a fifth of them off. The earlier 1 was luck. | Count the sensors with an outlier in any of their last 6 rows: 1 alarm |
| `storm` raised a link alarm | The common temperature was compared with its median of half an hour | Compare with two minutes earlier, and require 10 quantizer steps |
| A 6-hour outage raised a link alarm | A level was the median of rows from before the outage, but its age was their mean with newer rows | The age is that of the oldest row; what most sensors moved is discounted; the wider limit decays over minutes. In 25 trials with large daily cycles and short histories, that last step took runs with a false alarm from 3 to 1. |
| An accepted link alarm returned after a failover | The new owner judges the last 15 minutes again | A candidate that began before a handled link-wide change ended is part of it. We saw this in the log of a cluster test. |
| A repaired ramp never cleared | The allowance for wander was a third of the size at the report | The size is rewritten whenever it has grown by half |
| The fault check stopped a node with an overflow | A first model was fitted to clipped infinities, and Kalman downdates of its most influential sensors amplified rounding errors. Our own fuzzing used at most 12 sensors, and missed it. | Such rows are solved again, gross errors are not learned, and imputed values are bounded. A failed evaluation is now reported and retried. |

A change that spreads over 12 minutes still raises about 60 single alarms on a link of 300 before the link alarm. We did not merge those into it afterwards, since their alarms would clear while the sensors still depart.

The recordings guided these changes, so their counts are not an independent test.
