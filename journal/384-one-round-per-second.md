# One round per worker and second

## Problem
Workers took 10 µs per reading in the real-time fleet, and a replay 4 to 5. A trace of the fleet showed why: a node's two workers answered
**seven rounds a second**, spread over 150 ms, as the gateways' frames arrived. A cold function costs about 10 µs, and a tick runs hundreds of
different ones. A replay of 15 links that sleeps 20 ms between its rounds, and 100 ms between its seconds, once each:

| Rounds per second | No sleep | 1 | 2 | 8 | 15 |
|---|---|---|---|---|---|
| µs per reading | 4.8 | 5.6 | 7.3 | 8.2 | 8.3 |

## Decision
An idle worker's tick waits while another of its links is *due*: that link's last tick is 0.75 to 1.25 s old. It waits at most 0.2 s, and until
there are 32 ticks. So a silent link delays the others once, one with another phase never, and an accelerated or overloaded node not at all.

- **A tick with a packet in an alert cell does not wait,** and is its round's first. The worker reports where the next cells start, so the node
  parses nothing. Nor does a link wait whose alarms wait for readings. An alert that takes the place of its sensor's block does wait.
- **A second worker starts at 4,000 sensors instead of 1,500,** since it has its own cold start in each second, and 100 MiB. The price: a crash
  restarts more links, and a small accelerated node uses fewer cores. An earthquake takes 4,000 sensors a sixth of a core.
- The wait does not count as a worker's delay, or a node would seem to be overloaded.

[380](380-batched-writes.md) had let all rounds wait, which idled the accelerated benchmark. The test for a due link avoids that.

## Result
`benchmarks.fleet.load --fsk --zones 3 --nodes 10 --sensors 30000 --seed 73111 --seconds 400 --warm-up 300 --crossings 100 300 390`, side by
side, once, at a load of 70 to 130. At that load a worker is also interrupted within its round. No reading was wrong or missing.

| | Before | After |
|---|---|---|
| µs per reading in nodes, workers | 29.0, 12.8 | 28.0, 10.8 |
| p99 age of the median and the worst link, s | 57.49, 65.4 | 57.62, 64.0 |
| Late links of 155 | 4 | 7 |
| Critical reading to webhook: median, second largest, largest, s | 1.25, 2.4, 3.2 | 1.20, 2.2, 6.4 |
| Late beacons | 45 | 45 |

The one crossing of 6.4 s was not traced. [385](385-node-cpu.md) has such tails on air.

The whole fleet at `a2bfc07f`, once, took **8.0 µs in workers, against 10.0** in [315](315-where-the-time-goes-after-compilation.md). But its nodes took 22.0 against
18.4, so the total rose from 1.79 to 1.88 cores. A profile of a later commit, at a load of 105 instead of 10, had 23.7 µs in the nodes instead of the
20.4 below. Drift, which had hardly changed, took 1.2 times as long, which is probably the machine. The paced garbage collections of `9843be5c` took
1.24 µs, a fixed 300th of a core per node. Streams and their polls took 2.9 instead of 1.9 µs, and the data plane's rounds 5.1 instead of 4.9.

## What else was tried
**Huge pages** for all anonymous memory, in half of a running fleet's nodes: 5% less in the nodes' processes, nothing in the workers, and 100 to
120 MiB more for each process. So the cold cost is not that of page walks.

## What stands in the way
The fleet at `841555a1`, in seconds 390 to 450, by the sampler. µs per reading:

| Node's process | | Workers | |
|---|---|---|---|
| Streams | 3.9 | Kernels of prediction, search and learning | 2.2 |
| Queries: 24 a second at about 10 ms, with the barriers' 28 frames each | 4 | Fits and trials | 1.2 |
| Alarms and drift | 2.1 | Frames | 2.1 |
| Writes and votes, ticks, worker messages | 3.6 | Other blocks' Python; routine blocks' | 1.3; 0.9 |
| Ten steps of the clock, and the links' timers | 1.7 | Reviews | 0.8 |
| The log's thread | 1.1 | Statuses | 0.8 |
| The event loop and TLS, for all of these; other | 4 | Messages, records, other | 1.2 |
| **Total** | **20.4** | **Total** | **10.5** |

The shares of streams and queries are estimates, since they share frames and middleware. The target is 18 µs with etcd, so it cannot be met
without the consumers' paths. On the path of a packet, in order of the expected gain:

1. An alarm event's chunk is synced at once if readings wait for its commit. That was 2.4 of a node's 4.2 transactions a second, or about 0.9 µs,
   and it is why a fleet with many events writes 80 bytes per reading instead of 50. One write for the checkpoint and the chunk is not safe: a
   minority could keep the chunk of a checkpoint that never committed.
2. Half of the clock's steps have nothing to do, and take 0.15 µs each. Deadlines would have to keep the clock current for the ticks, and give the
   load shedder another measure.
3. A query's barrier asks all four other replicas, where two would do: 0.2 µs.
