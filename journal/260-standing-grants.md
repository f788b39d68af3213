# One scheduler with standing grants (radio format 3)

## Problem
Entries 190 and 191: on the FSK radio, a link is late at two thirds of its budget, and every failover admits every device again.

## Design
- **One table, one queue.** No request is stored. Each frame derives them from desired against confirmed state, and each kind of request has a share in which it goes before the blocks.
- **Standing grants** have their own start and size, as part of the versioned rate. A lease in the beacon keeps them in force, and a cell is reused only once the lease has ended or its sensor has confirmed another.
- **Limits and the admission are part of the rate**, and any block confirms them. One broadcast renewal admits all devices after a failover.
- Messages continue from the previous symbol, a kind has a common bias, alerts repeat until they are acknowledged, sensors keep their duty cycle, and boot ids reveal copies of a flash file.

## Prototype
`experiments/scheduler_designs.py`, on the packet sizes of seed 11 with four times the budget:

| | `hardware-operating`, 440 sensors | `hardware-irregular`, 300 |
|---|---|---|
| Airtime of slots of one width | 83% | 80% |
| Airtime of slots of their own size | 78% | 60% |
| Single grants on the grid: p99 age; late after 900 s | 101 s; 0.10% | 89 s; 3.26% |
| Single grants that reach the present | 92 s; 0.00% | 75 s; 0.90% |

## The first version, `3f038c4`
Two hours. Format 3 has the mean gain and the worst p99 age of seeds 11 and 12, and `a51c5a4` has seed 11. Both seeds were used in development. Rows marked * have the adaptive predictor of entry 250 and a lease of 16 s; the others are the first complete version, with a lease of 32 s. In every run, all readings were right, and every transmission was within the radio's rules.

| Workload | `a51c5a4`: gain, age | Format 3 |
|---|---|---|
| `hardware-operating` | 1.945, 57 s; acknowledged 635 s | 1.942, 60 s; acknowledged 178 s |
| The same, 380 sensors | | 1.951, settled 56 s |
| The same, 440 sensors * | | 1.957, settled 62 s; one seed on time |
| `hardware` * | 1.949, 60 s | 1.939, **67 s** |
| `hardware-irregular` * | 1.595, settled 114 s | 1.657, settled 74 s |
| `hardware-bursts` * | 1.870, settled 86 s | 1.933, settled 83 s |
| `operating` | 2.529, 57 s | 2.545, 58 s |
| `irregular` * | 2.064, 58 s | 2.101, 59 s |
| `narrow` * | 2.390, 205 s | 2.402, **509 s** |
| Brady * | 1.293, 59 s | 1.290, **69 s** |
| Waterloo, Ponca, Sparkling Lake | 1.476, 1.249, 1.119 | 1.582, 1.328, 1.217 |

## What each of its rules did, by itself
| Change | Effect |
|---|---|
| Blocks reach the present, up to four block lengths, against never | 440 sensors: 1.861 at 103 s becomes 1.957 at 62 s. `hardware-irregular`: 82 s becomes 74 s |
| The same, up to 1.5 block lengths, on seed 11 | `hardware-bursts` falls from 1.874 to 1.752, and 440 sensors gain nothing |
| A lease of 16 s instead of 32 s, on seed 11 | Brady 85 to 69 s, `irregular` 65 to 60 s |
| The common bias, on seed 11 | +1.1% on `irregular`, +0.8% on `hardware-irregular`, nothing on Brady, and -1.4% on `hardware`. Other constants move `hardware` by as much, so this is near the noise |
| Wider cells, shorter waits, dearer commands, cheaper retries | None put Brady, `hardware` or `hardware-irregular` on time |

The rows for 440 sensors and `hardware-irregular` above have the first rule, and the other marked rows lack it. `3f038c4` has it.

## What failed
- **Newest readings by the estimated load**, instead of the measured efficiency, took 0.46 bits per reading on `hardware-bursts`, whose age rose to 414 s.
- **Skipping a boundary** to return to the grid first resumed the lease at once, and the skipped blocks then overflowed it.
- **The age of the oldest waiting block** ended a lease at 440 sensors within a minute. The count of waiting blocks is the better measure.
- We expected grants of 11 to 12 bits in a round. They take about 16.
- We expected continuations and the shorter beacons to give `hardware-operating` 1.5%. They gave nothing.

## Why the first version was held back
It was later than `a51c5a4` on `narrow`, Brady and `hardware`, and failed 11 of the collector's tests. Entry 261 has the causes and the repairs. `docs/benchmarks.md` has the final figures.
