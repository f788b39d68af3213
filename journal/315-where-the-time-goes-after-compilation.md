# Where the time goes, after compiled blocks and device streams

## Method
The command and the machine of [313](313-where-the-time-goes.md), whose last column is repeated here. There is one run per column, and they did not alternate. Other jobs kept the machine at a load of about 30 during `926d7f0`, and of about 10 during `7573132`. Three figures are for half of the links or nodes, 90%, and the last.

| | `79fbd6f` | `926d7f0` | `7573132` | Limit, as in [300](300-limits-at-full-size.md) |
|---|---|---|---|---|
| Cold start: largest age, s | 88, 140, 184 | 85, 100, 178 | 83, 100, 151 | About 60 |
| Links late in it | 174 | 168 | 164 | |
| Steady: largest age, s | 68, 75, 122 | 69, 76, 109 | 69, 76, 111 | About 60 |
| Links late in it | 25 | 22 | 21 | |
| Zone lost: new owner after, s | 4.0, 4.4, 4.4 | 4.7, 5.7, 5.7 | 4.4, 4.7, 4.8 | 4: the lease |
| Zone back: last node recovered after, s | 8.8 | 11.6 | 8.3 | A start, and 120 s of records |
| Largest age meanwhile, s | 68, 72, 128 | 69, 73, 96 | 68, 72, 92 | About 65 |
| Longest query meanwhile, s | 4.6 | 5.5 | 5.0 | 4: the lease |
| Steady query: median, p99, ms | 14, 38 | 16, 519 | 12, 31 | |
| Cores, steady | 2.83 | 1.99 | 1.79 | 0.2: the kernels |
| µs per reading in nodes, workers, etcd | 30.9, 12.7, 3.5 | 20.7, 11.2, 1.3 | 18.4, 10.0, 1.3 | 3.3 in all |
| An event loop computes, waits for a core, waits for input | 8%, 0%, 91% | 5%, 12%, 82% | 5%, 1%, 95% | |
| Bytes written per reading | 96 | 54 | 50 | 12.6 ([380](380-batched-writes.md)) |
| Critical reading to webhook, owner kept: median, p99, s | | 1.2, 4.1 | 1.1, 3.5 | 1 |
| The largest of the 13 whose owner was lost, s | | 8.4 | 6.3 | 5: with the lease |
| Wrong, misordered or missing, of 202 million streamed | 0 | 0 | 0 | |

The kernel takes 7% of the CPU time. Time on disk and in sending was not measured separately. The benchmark prints 19 s for a new owner in `combined-faults`, but it counts from the event's start, and most of those owners stop 15 s later.

## Why the last were last
As before, the five largest ages of every phase were on links of over 200 sensors that used under half of their airtime, while the nodes were idle. They wait for their own retries and rates.

## What stands in the way
The target is 18 µs per reading, and the fleet takes 30. The nodes' own processes alone take 18, with 15 links each, so their fixed work per second counts. The workers take 10 µs here, against 4.3 in a replay of settled links ([381](381-compiled-blocks.md)). The storm, the messages to and from the node, and cold caches are the candidates; they were not separated.
