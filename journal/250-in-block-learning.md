# Learning the loadings within the block

## Problem
A cold start cost each sensor about 215 surplus bits of code length, and the new correlation of `irregular` about 200. The factor model needs 12 nearly complete seconds and about 14 of the sensor's own readings, which staggered blocks give only after 70 to 80 s.

## Prototype
`experiments/in_block_learning.py` regresses each reading on the known neighbours, over all earlier seconds, those of its own block included. Bits per reading of 220 strain sensors of `operating`, with a scale fitted in hindsight and a free first symbol:

| Block ends, s | Before | In-block learning | Smallest searchable syndrome (a model) |
|---|---|---|---|
| 0 to 28 | 8.49 | 2.84 | 2.93 |
| 28 to 56 | 7.25 | 2.13 | 2.46 |
| 56 to 63 | 6.97 | 1.79 | 1.88 |
| 63 to 70 | 6.82 | 1.64 | 1.67 |
| 70 to 84 | 3.24 | 1.61 | 1.63 |

We expected the cost of learning to be a peak that no profile of the hash tree could carry. It is spread widely enough. A prior from coordinates was therefore not built.

## Parameters
Mean code length of 12 cold starts and changes, each variant by itself, from 2.445:

| Variant | Bits |
|---|---|
| Ridge of 4 or **25**, not 10 | 2.505, 2.422 |
| Context of 16 or 48 rows, not **24** | 2.473, 2.482 |
| 31 or 127 neighbours, not **63** | 2.631, 2.419 |
| Error decay of 0.6 or **0.9**, not 0.8 | 2.456, 2.440 |
| **No** prior that all sensors move together | 2.453 |

## Result
Before and after, with the scheduler of `a51c5a4`, over the first 2,400 s (600 s for `hardware-operating`). Generated fields have unused seeds. Link bits count received packets and beacons, so they omit lost packets.

| Workload | Seeds | Code length | Link bits | Late readings per sensor |
|---|---|---|---|---|
| `hardware-operating`, 300 | 4 | 1.160, 1.135 | 4.44, 4.35 | 24, 8 |
| The same, 440 | 4 | 1.106, 1.082 | 4.17, 4.06 | 477, 428 |
| `hardware-irregular` | 4 | 1.459, 1.392 | 4.42, 4.29 | 275, 112 |
| `hardware-earthquake` | 4 | 1.836, 1.778 | 4.81, 4.76 | 1,029, 906 |
| `operating` | 3 | 1.158, 1.134 | 2.30, 2.27 | 4, 4 |
| `irregular` | 3 | 1.447, 1.390 | 2.92, 2.83 | 19, 9 |
| `earthquake` | 3 | 1.831, 1.773 | 3.57, 3.45 | 543, 498 |
| Brady | 1 | 2.314, 2.288 | 4.08, 4.05 | 12, 11 |
| Waterloo | 1 | 0.633, 0.629 | 1.83, **1.87** | 6, 6 |
| Ponca | 1 | 1.704, **1.718** | 2.90, 2.90 | 6, 5 |

Code lengths cover 2,400 s, and up to 3,000 s of a recording. They fell on all eight physics fields tried, by 0.004 to 0.07.

In that sweep, a group reported 48 rows whenever the adaptive predictor was preferred, so a settled model passed for a young one. That caused most of Waterloo's loss: on three more seeds, 1.839 bits before, 1.891 with it and 1.850 without. The 48 rows are now only a lower limit. The sweep was not repeated.

## Costs and limits
- A block takes about 250 µs. On a loaded machine, the collector's CPU time changed by −8 to +21% on the irregular and earthquake fields, and by +25% over a cold start's first 600 s.
- First blocks stay self-contained, since the search cannot find a first symbol at an unknown level.
- A missing sample within a block enters the regression as a repeated reading, which spoils the rest of that block.

## Where the CPU time goes
Of 42 s under `cProfile` on `earthquake`: regression trials 5.8 (459 feature selections), the search kernel 4.5, the smoother 3.1, the adaptive predictor 2.4 (its kernel 0.75) and factor fits 1.0. Untried: judging trials against the adaptive predictor instead of the outdated factor model.
