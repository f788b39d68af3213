# Where the time goes, after digests, batches and rounds

## Method
`benchmarks.fleet.load --fsk --zones 3 --seed 73101 --seconds 1020 --crossings 200 480 900 --event lose-zone@660 --event combined-faults@860`: 60,000 sensors on 294 links, 20 nodes, 100 consumers, on one machine with 32 threads and no delay between the zones. Seven nodes are silent for 120 s. The steady period is seconds 420 to 600, within the storm.

There is one run per column, and they did not alternate. Other jobs shared the machine, most of all during `5d861fb`'s steady period, when its event loops waited for a core 35% of the time. So its query times are not comparable, and its CPU times are probably too high. Three figures are for half of the links or nodes, 90%, and the last.

| | `5d861fb` | `b9aa94b` | `79fbd6f` | Limit, as in [300](300-limits-at-full-size.md) |
|---|---|---|---|---|
| Cold start: largest age, s | 93, 116, 166 | 90, **145, 198** | 88, **140, 184** | About 60 |
| Links late in it | 177 | 171 | 174 | |
| Steady: largest age, s | 68, 76, 101 | 68, 74, 114 | 68, 75, 122 | About 60 |
| Links late in it | 23 | 22 | 25 | |
| Zone lost: new owner after, s | 4.3, 4.6, 4.6 | 4.0, 4.2, 4.4 | 4.0, 4.4, 4.4 | 4: the lease |
| Zone back: node recovered after, s | 17.6, 18.1, 18.1 | 11.1, 11.5, 11.5 | 8.5, 8.8, 8.8 | A start, and 120 s of records |
| Largest age meanwhile, s | 67, 72, 94 | 68, 72, 90 | 68, 72, 128 | About 65 |
| Longest query meanwhile, s | 20.1 | 5.3 | 4.6 | 4: the lease |
| Steady query: median, p99, ms | 45, 1,208 | 15, 58 | 14, 38 | |
| Cores, steady | 3.24 | 3.04 | 2.83 | 0.2: the kernels |
| µs per reading in nodes, workers, etcd | 37.8, 13.3, 2.9 | 33.3, 13.7, 3.6 | 30.9, 12.7, 3.5 | 3.3 in all |
| An event loop computes, waits for a core, waits for input | 10%, 35%, 55% | 9%, 2%, 90% | 8%, 0%, 91% | |
| Bytes written per reading | 152 | 102 | 96 | 12.6 ([380](380-batched-writes.md)) |
| Critical reading to webhook: median, p99, largest, s | 1.3, 6.0, 8.1 | 1.1, 4.2, 5.2 | 1.1, 6.1, 10.2 | 1 |
| Wrong, misordered or missing, of 202 million streamed | 0 | 0 | 0 | |

The kernel takes 8% of the CPU time. Time on disk and in sending was not measured separately.

## Why the last were last
The five largest ages of every phase were on links of over 200 sensors that used 27 to 51% of their airtime on average. The machines were idle, so those links waited for their own retries and rates, not for a node. That was not traced further.

**The cold start's tail is worse in both new runs:** the worst link's p99 age is 125 and 132 s, against 94. The median is better. The rounds of [370](370-backlog-rounds.md) are the likely cause, since a cold start is a short backlog.

## What to do next
The target is 18 µs per reading, and the fleet takes 47. **Two thirds of that is in the nodes' own processes,** so the compiled call alone, which replaces the workers' 12.7, cannot reach it. Entry 380 has a profile without consumers: etcd's client, drift, alarms and streams each cost about as much as replication. The share of the 100 consumers has not been profiled. Polling etcd less often was considered and left, since a node's lease check has only 3 s of slack.

## A checker that was wrong
The fault run with seed 20272 reported a missing notification. After a restore, event 239 had arrived one request before the events 237 and 238 of other alarms, which the new contract allows, and the checker took it for a remainder of the old history. The first correction missed a loss after two successive rollbacks; a second, independent review found that with 20,000 random histories. The checker now also knows where each fault began.

Seed 20273 then found a real fault, because the checker now compares alarm ids. Two watchers had each raised `link_unavailable`, 3 s apart, and both cleared it in one second. Their `cleared` events had one id, so a receiver would have dropped the second. That id now includes the alarm's.
