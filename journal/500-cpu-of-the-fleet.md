# The CPU time of the real-time fleet

## Problem
The fleet took 1.85 cores, against 3.46 for `5d861fb` and a target of 1.15 ([316](316-where-the-time-goes-with-formulas.md)). **The target is still missed.**

## Method
`benchmarks.fleet.load --fsk --zones 3`, scaled to 5 nodes with 15,000 sensors, 3 fleet streams, 18 link streams and 6 query clients. A second copy had 20 nodes,
30,000 sensors and all 100 consumers, for the costs that grow with the nodes. Each had four cores of a busy machine. The sampler of `benchmarks/fleet` ran at 1 ms,
and kept the libraries' frames. The steps below are in ms of CPU time per node and second, divided by 3, which is µs per reading in the full fleet.

## Changes
| Change | Gain | Evidence |
|---|---|---|
| A full garbage collection runs only after the allocations have grown by a tenth, or after 30 minutes | Up to 1.1 µs, and the event loop's stall every 2 minutes | Their cost in [384](384-one-round-per-second.md); not measured again |
| Readings that arrive during an alarm's commit are screened. Before, any record made the commit's chunk an urgent write, so each warning had its own frames and five fsyncs. | Urgent writes per node and second: 0.67 and 0.83 to 0.23. Transactions: 4.4 and 3.4 to 2.6. Bytes per reading: 62 and 63 to 58. | One run each, of one seed. The counts are of 15 s, at different times. |
| Uvicorn's loop wakes once a second, not ten times | About 0.25 µs | The profile before |
| A node compares its configuration with all others after one second per peer, and at least 5 s | About 0.3 µs on 20 nodes | Its frames: 7.6 per second to 2 |
| An idle step scans no request windows and no copies, and takes no lock for the lag's histogram. A frame's version is checked once per connection. | About 0.3 µs | The profile before |
| The search prefetches the next entry's node | 7% of a backlog's collector: 25.1 to 23.4 µs. Nothing in a storm or an earthquake. | Replays, at once on one CPU, with identical beacons |
| A backlog's packet size is computed once per frame | 2% of a backlog and of an earthquake | The same |

The price of the second row: a warning's notification waits for one more batch, up to 1.4 s. A critical reading is an urgent write, which ends that wait. Its delay to the
webhook was 1.33 s at the median and 2.3 s at most before that change, and 1.24 and 2.5 s after it, for 50 crossings.

The first, third, fourth and fifth rows together, side by side with seed 5011, once. µs per reading in one minute after the warm-up, and cores in seconds 420 to 660:

| | `5d861fb` | `540c16ed` | `bd62b19a` |
|---|---|---|---|
| Nodes | 33.0 | 18.6 | 16.5 |
| Workers; etcd | 11.7; 6.4 | 9.0; 3.6 | 8.4; 3.6 |
| Cores | 0.768 | 0.458 | 0.432 |

The runs began up to 3 minutes apart, and the workers' code was equal, so their 6% shows the noise. With the alarm's change too, a run beside the test suite took 0.441 cores,
so its gain in CPU time is not shown.

## Results
**The saturated benchmark** of [benchmarks](../docs/benchmarks.md#cpu-and-memory), seed 50031, in alternating runs on an otherwise idle machine, whose speed rose between the pairs:

| Readings/s per core | First pair | Second | Third |
|---|---|---|---|
| `9d0b50a8` | 75,800 | 92,700 | 107,300 |
| `5d861fb` | 44,300 | 67,800 | 84,600 |
| Ratio (target: 3) | 1.71 | **1.37** | 1.27 |

The ratio was 1.5 in earlier runs with another seed. These changes show no gain here: they remove costs per second, which a saturated node spreads over many more readings.

**Disk writes** were 58 bytes per reading in the scaled copy, against 206 for `5d861fb`. The full fleet at `cc7f1d89` wrote **85 to 95** on a loaded machine (target: 60).
That is not explained. A transaction costs about 30 KB, and a starved node may spread its writes over more of them.
Both full fleets, started side by side on an idle machine, reached the experiment's own timeout of 770 s before their reports, so they gave no figure.

**The earthquake fleet**, scaled to 10,002 sensors on 5 nodes without `--fsk`: `--seconds 780 --earthquake 460 --seed 5021`. Once, side by side on four busy cores, in seconds 420 to 780:

| | `5d861fb` | `9d0b50a8` |
|---|---|---|
| Cores (target: half) | 1.20 | **0.86** |
| µs per reading in nodes, workers, etcd | 54, 55, 11 | 32, 48, 6 |
| Bytes written per reading | 519 | **409** |
| Query p99, ms | 222 | **380** |
| Deliveries missing from the streams, of 25.5 million | 72,778 | **197,422** |

Both stored all 7.8 million readings correctly. The streams' readings are probably missing because the consumers stop before the shaken links' backlog has arrived. That was not verified,
nor why more are missing now. Both runs fail the benchmark's check for that reason.

## 1,000 streams
On four cores, the first run collapsed. The consumers' 40 processes started at once, and each node had a quarter of a core. The listen queue of 2,048 connections
then held more than the clients' 3 s, so every TLS handshake, at 2.3 ms, was with a client that had left and probed four other nodes. Handshakes took 74 of the nodes' 97 µs,
and no stream was served in two minutes. **With a queue of 64 they took 3 of 69** at the same time of the run, and all 38.8 million readings were right. A longer timeout in the
client would have delayed every failover. No test covers this, since it needs starved nodes.
Queries then took 19 ms at the median and **451 ms at p99** (target: 250), on the same four cores.

On eight cores of their own, beside two full fleets (`99525944`, seed 50041, once), all 69.2 million deliveries were right, and none was missing. Queries took 13 ms at the median and 234 ms at p99
in seconds 180 to 300, and **375 ms** at p99 before that. The five nodes took 0.99 cores, and wrote 59 bytes per reading.

## What was tried and not kept
**A quick search instead of a thorough one** where a block's entropy exceeds its bits by twice the square root of its length (`ac393a41`, reverted). In an earthquake, it saved
14% of the search nodes, which is about 3% of the collector, and lost 3 of 1,168 successes. It changes the beacons of every seeded run. No other feature of a failed search predicted
the success of a deeper one: not its best metric, nor its depth.

## What stands in the way
A node makes about 19,000 Python calls a second, at 2.3 µs each, and the interpreter takes 66% of its time and 61% of a worker's. The machine's interpreter is built without
profile-guided optimization. The kernel takes 10% of a node. A function that runs after a sleep costs about 10 µs, and the first one after a wakeup 60 to 110.
The copy with 20 nodes at `540c16ed`, after 200 s. Frames are divided among their users by their counts:

| Node's process | µs | |
|---|---|---|
| 1.2 queries a second | 4.2 | The configuration's barrier 1.25 (20 frames each), the owner's barrier 0.65, HTTP and FastAPI 1.3, the read 0.6 |
| 3.8 stream batches a second | 3.0 | Cursors 0.45, polls 1.5, Arrow and HTTP 0.55 |
| Ticks, writes and votes | 2.8 | It grows with the links, of which this copy has half |
| The clock's ten steps | 1.1 | |
| Control plane, lease, periodic checks | 1.5 | |
| The log's thread | 0.8 | 1.4 with all links |
| Alarms and drift | 0.7 | 2.0 with all links, in a storm |

No function has more than 8% of a node's time, and that one, the TLS read, includes the wakeup. In a worker, the search has 8%, and no other function 3%.
The target leaves 19 µs for nodes, workers and etcd. The consumers, the workers and etcd alone take 17. In order of the expected gain:

1. The configuration's barrier asks 10 of 20 nodes. Five voters, or a lease, would save 1 µs. Both change the protocol's safety argument.
2. A client that connects to its link's owner would save a poll's or a query's two frames and tasks: about 1 µs.
3. Steps of the clock only when something is due: 0.4 µs. The load shedder measures its delay by them.
4. A drift checkpoint is rewritten whole, at about 17 KB, and an alarm checkpoint at 3.5 KB. A transaction costs about four pages, whatever it holds.

**A backlog** takes 21 µs per reading, of which the searches take 11.6, at 130 ns a node, and the derivation of requests 2.4. The deep searches of [374](374-rounds-in-phase.md) are three quarters
of the nodes, and decode 15 to 40% of their blocks, so less CPU time here costs airtime.

**An earthquake** takes 53 µs per reading on a shaken link: searches 9.4, the regressions and their selection 8, the adaptive predictor 6.5, the factors' smoother 5.5, requests 7.3,
and sizing and packing grants 4.
