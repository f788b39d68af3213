# The CPU time of a node's own process

## Problem
The real-time fleet took 31 µs per reading in the nodes' processes and 3.5 in etcd ([313](313-where-the-time-goes.md)).
Without drift and alarms, the aim was 9 in all. Nobody had profiled it with its 100 consumers.

## Method
`benchmarks.fleet.load --fsk --zones 3 --seed 73101`, with the sampler of `benchmarks/fleet` in the nodes for 60 s. There is one
run per column, in different periods, on a machine that other jobs shared. The same code costs up to 1.6 times as much
at a load of 50 as at 12, so the later columns understate the gains. Frames are divided among their users by their counts. µs per reading:

| | `3463b32` | About `01ec1398` | Changes |
|---|---|---|---|
| Seconds of the run; load of the machine | 200 to 260; 12 | 420 to 480; 55 | |
| Streams | 13.4 | 4.4 | [386](386-streams-and-queries.md) |
| The configuration's barrier and comparisons | 5.5 | 1.5 | Below |
| Queries, and the benchmark's own requests | 2.8 | 3.1 | [386](386-streams-and-queries.md) |
| Replication, its frames and timers | 7.2 | 7.3 | Below |
| Log writes | 3.0 | 1.9 | Below |
| etcd's client and supervisor | 2.9 | 0.6 | Below |
| Archiver, seals, other | 1.6 | 1.3 | Below |
| Drift, alarms, webhooks | 5.6 | 3.0 | Not this entry's |
| **Nodes** | **42.0** | **23.1** | |
| **etcd** | **3.3** | **1.5** | |

**The aim is missed: about 20 µs remain, and 1.5 to 1.8 in etcd.** Without the sampler, `055c53ab` took 22.6 and 1.8 µs in seconds 220 to 330, with
drift and alarms, on an AMD EPYC machine that also ran six other nodes. `3463b32` took 46.0 and 4.4 on that type of machine, but beside three
other fleets, and 30.9 and 3.5 in entry 313. No pair of runs alternated on an idle machine.

`benchmarks.failover`, once each and side by side: a new epoch after 1.5, 2.5, 4.0 and 3.8 s, against 1.3, 1.5, 5.9 and 4.6 at `3463b32`
(kill, with the etcd leader; silence, with the leader). When the fleet lost a zone while the machine had no idle core, half of the links had
a new owner after 4.6 and 5.2 s in two runs, and the last after 5.9 and 6.0. Entry 313 has 4.0 and 4.4, with idle cores.

**The cost is in waking up.** A request to a small FastAPI application takes 370 µs in a loop, and 1,310 µs after 30 ms of sleep.
Huge pages for the heap (`MADV_COLLAPSE`) made that 1,210, and binding the process to one CPU gained nothing. Neither was adopted.
So what counts is the number of bursts in which a code path runs, and that of frames: one costs about 105 µs to send and receive.

## etcd
Five members, 20 calls a second, in ms of CPU time per second. Idle, etcd takes 59.

| Call | Client | etcd, beyond idle |
|---|---|---|
| Read, httpx | 55 | 81 |
| Renewal through a follower; at the leader, httpx | 57; 56 | 48; 37 |
| Renewal at the leader, aiohttp. **Chosen**, through any member | 23 | 38 |
| gRPC stream through a follower; at the leader | 31; 28 | 65; 9 |
| WebSocket at the leader, aiohttp | 11 | 16 |

**A renewal replaces the read.** Its reply has the member's cluster id, revision and term. A node reads only if they differ from its
last read's, if a renewal is overdue, and every 15 s. That needs no watch, so the reasons of [030](030-control-plane.md) still hold.
The coordinator polls as before, and the first node that sees an expiry tells it.

The WebSocket was on main from `635bf85` to `d7023b09`, and is in the table above. It was removed: its proxy is reported to hang with
grpc-gateway 2.26.2 and later (grpc-websocket-proxy issue 40), only etcd 3.4 can be run here, and a member with another node's open
stream seemed to outlast its 1.5 s for a shutdown. That costs about 0.5 µs.

`GOMAXPROCS=1` takes five idle members from 101 to 76 ms per second, side by side. Entry 030 had found no gain, with a coarser clock.

## The configuration's barrier
This was the surprise. Each API request ran a round of the configuration's protocol with all 20 nodes: compressed messages, and a task
at both ends. Now the nearest majority gets a request id, and answers with the identity of its copy. If one differs, has not
recovered or is late, the full round follows. The periodic comparison of all copies begins the same way. A lease would remove these
frames too, but safety rests on no clock.

## Replication
| Change | Effect |
|---|---|
| Frames of routine writes and votes wait for the timer's next step, on a grid that all periodic checks share | Not separable from the noise. Wakeups fell from 117 to 80 per node and second, with all changes. |
| Newest readings and envelopes wait for a batch | 1.05 immediate writes per node and second became 0.33; 7.4 transactions became 5.2 |
| Checkpoints wait for their link's next tick | 4.6 transactions at 0.9 immediate writes, in a cold start; no run has it alone |
| The idle archiver runs every 0.4 s per stored link, not every 5 s | 0.66 to 0.09 µs |
| An election hashes and expands no inventory | 45 ms to 2 ms per election, at 600,000 sensors |

## What stands in the way
No function has over 0.7 µs now. In order of the expected gain:

1. Fewer peers per node. A node exchanges about 60 frames a second with 19 peers. Links on shared replica sets would need about a third of them, but a failover would load fewer nodes.
2. A client that streams from its link's owner. The fleet's 73 link streams have about 35 distinct links, and hardly ever share a node.
3. A summary is merged on the event loop for each periodic comparison and claim: 0.6 µs after 7 minutes, falling with the comparisons' rate.

Deadlines instead of the timer's steps were not built: a node's writes and votes keep six of its ten steps busy. Nor was one vote per frame:
counting votes takes 0.1 µs.

## Critical readings
Of 200 crossings at a load of 55, the owner committed the alarm 0.24 s after the tick at the median and 0.84 s at p99, and the webhook had it
0.01 and 0.10 s later. **The tail is on air.** The slowest, at 7.2 s, was sent in its first two seconds without an acknowledgement, and then drew no cell for four.
The next three were pairs of sensors that shared their link's one alert cell a second. Only the protocol's back-off, or a second cell, can shorten that.

## A slow owner
An owner with a majority and a lease kept its links however late their ticks were ([351](351-probes.md)). In `6683d7fd` it shed a tenth of
them after 10 s of delays over 0.5 s, and then twice as many every 5 s. With one slow node at 73, 85 and 94% load and two dead ones,
all 20 links of the simulation were current within 60 s; at 85 and 94%, 5 and 7 had stayed late without it. A constant tenth was too slow,
since the successors could claim no epoch while the slow node's queue was 9 s long. **Only one slow node was tested.** With all nodes busy,
at 600,000 sensors, links bounced between them and the cluster collapsed. `1f62ac4c` replaced it.
