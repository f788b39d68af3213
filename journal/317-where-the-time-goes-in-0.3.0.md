# Where the time goes in release 0.3.0

## Method
The command and the machine of [316](316-where-the-time-goes-with-formulas.md), with new seeds and one run per column. The two runs of `fb9f57b1` (seed 75102, 306 links, 840 s) ran side by side, beside three fault runs, at a load of 20 to 25. The run of `cc7f1d89` (seed 75101, 277 links) began on a machine that was 90% busy, and its nodes lost 25 leases. The column of `5d861fb` is that of 316, with another seed and load. [325](325-main-job-on-separate-machines.md) has the run on separate machines. Three figures are for half of the links or nodes, 90%, and the last.

| | `5d861fb` | `cc7f1d89` | `fb9f57b1` | With 31,000 formulas | Limit |
|---|---|---|---|---|---|
| Cold start: largest age, s | 89, 110, 170 | 109, 254, 426 | 83, 106, 116 | 82, 104, 142 | About 60 |
| Links late in it | 182 | 244 | 168 | 172 | |
| Steady: largest age, s | 68, 73, 113 | 69, 78, 97 | 68, 72, 83 | 68, 74, 86 | About 60 |
| Links late in it | 20 | 41 | 12 | 19 | |
| Zone lost: new owner after, s | 4.9, 5.7, 5.7 | 4.1, 4.2, 4.3 | 3.9, 4.0, 4.1 | 4.1, 4.2, 4.3 | 4: the lease |
| Zone back: last node recovered after, s | 43 | 7.4 | 7.4 | 7.2 | A start, and 120 s of records |
| Largest age meanwhile, s | 72, 82, 136 | 68, 74, 94 | 68, 72, 86 | 68, 73, 83 | About 65 |
| Longest query meanwhile, s | 21 | 4.5 | 4.4 | 6.4 | 4: the lease |
| Steady query: median, p99, ms | 16, 169 | 15, 74 | 12, 44 | 12, 79 | |
| Cores: steady, zone lost | 3.46 | 2.28, 2.06 | 1.78, 1.93 | 2.04, 2.24 | 0.2: the kernels |
| µs per reading in nodes, workers, etcd | 39.8, 14.0, 3.9 | 23.1, 13.3, 1.6 | 19.4, 8.7, 1.5 | 23.9, 8.8, 1.3 | 3.3 in all |
| An event loop computes, waits for a core, waits for input | 10%, 8%, 82% | 6%, 3%, 92% | 5%, 2%, 93% | 6%, 2%, 92% | |
| Bytes written per reading: steady, zone lost | 171 | 85, 95 | 65, 48 | 78, 57 | 12.6 |
| Critical reading to webhook, owner kept: median, largest, s | 1.3 | 1.1, 4.1 | 1.1, 3.3 | 1.1, 3.1 | 1 |
| The largest whose owner was lost, s | 6.5 | 4.9 | 5.2 | 5.5 | 5: with the lease |
| Wrong, misordered or missing, of the millions streamed | 0 of 198 | 0 of 199 | 0 of 162 | 0 of 240 | |

The stored readings, acknowledgements and alarms were right in all three runs. The formulas added 15% and 16% of CPU time, and no age. Over all time after the cold start, including the run's end, the largest age was 108 s without them and 97 s with them. In `combined-faults`, which only `cc7f1d89` ran, the links of the paused owner had their last new owner after 18.7 s, and no link was late.

## Why the last were last
The five largest ages of each phase at `fb9f57b1` were on links of over 200 sensors that used under half of their airtime, while the nodes were idle. They wait for their own retries and rates. [500](500-cpu-of-the-fleet.md) has what stands in the way of the CPU target.

## The fault runs
| Seed | Commit | Result |
|---|---|---|
| 20301 | `cc7f1d89` | **Failed.** With the clocks 100 years ahead and then 50 years behind, a node allocated 45 GB to revise entries, and was killed. |
| 20301, 20302 | `0b9aff53`, which bounds that range | Passed |
| 20311, 20312 | `fb9f57b1` | Passed |
| 20313 | `fb9f57b1` | **Failed** the check of notifications, and no other |

The five events that seed 20313 reports as missing each arrived before and after a rollback, with the same id, sequence and `recorded_at`, so the checker took the second arrival for a repeated delivery. Three had their time clamped to the year 2126 by the clock fault, and two were copies from a merged branch. The nodes' final logs have exactly those events at those sequences, and the webhook received every event of those logs. The checker is unchanged: the history cannot tell these from a stale repeat that hides a missing event. It should record each link's final branch from the disks.

At `fb9f57b1`, the cluster simulation passed 2,000 new seeds from 720000, and 500 from 730000 with each of `--register`, `--edge` and `--archives`.
