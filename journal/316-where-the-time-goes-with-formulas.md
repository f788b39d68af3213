# Where the time goes, with entries, formulas and overlapping replica sets

## Method
The command and the machine of [313](313-where-the-time-goes.md), with the new seed 74101: 60,000 sensors on 297 links. There is one run per column, and they did not alternate. The run of `6789cadd` had 840 s and only `lose-zone`, beside a second fleet and the test suite. Other jobs kept the load at about 20 during `a2bfc07f`. During `5d861fb` it was about 25 in the steady period and about 100 from `lose-zone` on, so **its figures for that event overstate the gain**. Three figures are for half of the links or nodes, 90%, and the last.

| | `5d861fb` | `a2bfc07f` | `6789cadd` | Limit, as in [300](300-limits-at-full-size.md) |
|---|---|---|---|---|
| Cold start: largest age, s | 89, 110, 170 | 83, 115, 128 | 84, 115, 151 | About 60 |
| Links late in it | 182 | 164 | 166 | |
| Steady: largest age, s | 68, 73, 113 | 69, 76, 111 | 68, 74, 89 | About 60 |
| Links late in it | 20 | 21 | 17 | |
| Zone lost: new owner after, s | 4.9, 5.7, 5.7 | 4.2, 4.3, 4.3 | 4.4, 4.5, 4.5 | 4: the lease |
| Zone back: last node recovered after, s | 43 | 9.9 | 8.8 | A start, and 120 s of records |
| Largest age meanwhile, s | 72, 82, 136 | 68, 72, 106 | 68, 71, 81 | About 65 |
| Longest query meanwhile, s | 21 | 5.2 | 4.4 | 4: the lease |
| Steady query: median, p99, ms | 16, 169 | 13, 43 | 13, 55 | |
| Cores, steady | 3.46 | 1.88 | 1.85 | 0.2: the kernels |
| µs per reading in nodes, workers, etcd | 39.8, 14.0, 3.9 | 22.0, 8.0, 1.3 | 21.0, 8.5, 1.4 | 3.3 in all |
| An event loop computes, waits for a core, waits for input | 10%, 8%, 82% | 6%, 1%, 93% | 6%, 3%, 92% | |
| Bytes written per reading | 171 | 52 | 68 | 12.6 ([380](380-batched-writes.md)) |
| Critical reading to webhook, owner kept: median, p99, s | 1.3, 13.7 | 1.1, 2.2 | 1.1, 2.1 | 1 |
| The largest whose owner was lost, s | 6.5 | 6.2 | 5.5 | 5: with the lease |
| Wrong, misordered or missing, of the millions streamed | 0 of 198 | 0 of 198 | 0 of 163 | |

The kernel takes 7% of the CPU time. Time on disk and in sending was not measured separately. Why the steady period of `6789cadd` wrote 68 bytes per reading, and its event 51, is not known.

## Why the last were last
As before, the five largest ages of each phase at `a2bfc07f` were on links of over 200 sensors that used under half of their airtime, while the nodes were idle. They wait for their own retries and rates.

## What stands in the way
The fleet takes 31 µs per reading, which is 0.53 of `5d861fb`'s; the target is a third. The total has not moved since [315](315-where-the-time-goes-after-compilation.md): the workers gained 1.5 µs, and the nodes lost 2.6. A run side by side at half the size attributes 4 to 5% of the nodes' time to new code, and the rest is probably the busier machine. The nodes' profile is flat: streams and queries take about 4 µs each.
