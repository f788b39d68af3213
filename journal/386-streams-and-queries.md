# Streams and short queries at a third of their cost

## Problem
Streams took 13 of a node's 42 µs per reading ([385](385-node-cpu.md)), and a node refused more than 128. A query took four serial round trips.

## Streams
We expected the encoding to dominate. It was 0.9 µs. A fleet stream made up to five batches a second, each with a cursor of 60,000 positions
and a look-up of every waiting sensor, and owners planned every link again for each commit and stream.

| Change | µs per reading in the profiles, before and after |
|---|---|
| One reply per owner and one batch per second: an owner waits 0.12 s for its other links, and a stream up to 0.5 s for its other owners. Only the 100 listed sensors are looked up. | Checkpoints: 3.25 to 0.63 |
| A poll names the version that it has seen, streams that keep up share one plan, and a wait is planned again only after a record that can end it | Plans: 4.1 to 0.6 |
| The Python client gets the blocks, and builds the rows itself | Rows and encoding: 2.1 to 0.5. The client pays instead, and loads one kernel. |
| Consumers at one cursor share a stream | Nothing in the fleet, where they rarely share a node |

The waits add up to 0.12 s to the age of a wide stream's usual reading, and up to 0.6 s if an owner has nothing. The old interval between polls added up to 0.2 s.

**Sharing by cursor, not by subscription.** Owners that push would need state per consumer, and its recovery after a failover. A cursor already
determines the rows that follow it, so equal cursors can share them, and a consumer that falls behind opens its own from its last one.
Each Arrow batch has all its dictionaries, so that it can follow those of another stream. A node keeps one batch per consumer, as before.

`benchmarks.fleet.load --fsk --zones 3 --sensors 15000 --nodes 5 --link-streams 1000` has 1,000 streams of 74 links. All were served, with no wrong,
misordered or missing reading, for 0.15 cores per node. On an idle 32-core machine, at `51b9588e`, a query took 12 ms at the median and **94 ms at p99**.
In two runs at loads of 26 to 50, p99 was 1.0 and 1.2 s; in the second, that was from 5 s of the run, and other quarters of a minute had 120 to 350 ms.
A first run lost a quarter of its rows to the benchmark's deadline, probably because three processes checked all the streams. Each now has 25.

## Queries
| Round trip | Now |
|---|---|
| The configuration's barrier | The query runs meanwhile. Its response is withheld, and it starts again if the barrier finds a change. |
| The extent | For one installation and up to a day, the reply also has the rows |
| The owner's barrier | Unchanged |
| The read | Only for longer results |

| One sensor's whole series | Median, p99, ms | Target for p99 |
|---|---|---|
| The fleet at `3463b32`, at a load of 12; beside three other fleets | 15, 160; 22, 252 | |
| The fleet at `055c53ab`, beside six other nodes | 16, **98** | 50 |
| Six nodes with 18,000 sensors, their frames delayed for round trips of 20, 35 and 50 ms, and the client's not | 62, 111 | 150 |

Entry 313 has a p99 of 38 ms, later in a run. In a cold start, 67 bursts of 1,200 node-seconds had over 25 ms of CPU time, the longest 64 ms.
That is too few for this tail. In the run with 98 ms, an event loop waited for a core as long as it ran: all nodes and workers of one machine wake with the same tick.
Staggering the ticks by owner is untried.

## The raw export
A link's 18 million rows as Arrow took 1.81 s of the node's CPU time against 1.74 at `5d861fb`; as CSV 1.93 against 1.94, and as Parquet 1.63 against 1.50
(medians of five, alternating, at a load of 35). The profiles differ mainly in the reply's encoding, which lets the client do without a kernel.
`_scale_symbols` now skips its search for special symbols. **That did not close the gap:** after it, and after time errors were added to the rows,
the three took 2.07, 2.01 and 1.91 s against 1.87, 2.02 and 1.69. The wall times were 3, 2 and 10% longer.
