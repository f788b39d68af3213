# One frame and one fsync for all links

## Problem

A link yields about five blocks per second, and each tick had its own frames and often its own
fsync on five nodes. In real time, a node at `5d861fb` spent nearly as much around those as on decoding, and
wrote 120 to 146 bytes per reading, by `write_bytes` of its processes. The counters of whole disks,
on separate machines, had shown 270. That method was not repeated.

## Decisions

- **Two waits of 0.1 to 0.2 s,** at the owner for a frame and at the replica for an fsync. Gateways
  tick at whole seconds, so one wait collects a node's links, and the other its peers. Both end at
  a step of the existing timer, so they add no wakeup, and the seeded simulation runs them too.
- **The message says whether it may wait,** not the frame. Otherwise each query's heartbeat would
  force the fsyncs of the writes that share its frame.
- **A write that commits without the local replica starts the local fsync,** since a query would
  otherwise wait for it.
- **Rate commands share the batch.** The plan was to send them at once. But 17% of a steady link's
  ticks have one, and 56% in the third and fourth minute. A collector learns of a commit only with
  its next tick, so a batch delays no command; `test_batch_delays_no_rate_command` checks that.
  If the worker and the commit itself take over 0.6 s together, one can slip by a tick.
- **SQLite stays.** A transaction costs about 300 µs and four pages, and an entry 8 µs. The entries
  are 2.5 bytes per reading and replica: 1.5 of blocks, and 0.5 each of rates and alarm checkpoints.
  So the limit is 12.6, not 8, and the WAL with its checkpoint doubles it. An append-only file would
  save about 30 bytes, and need a new backup, salvage and migration. It was not built.
- **A worker has one round at a time,** with the ticks of all its links in one list. It packs the
  blocks, and keeps them until `LinkTick.confirmed_second` covers them. A compiled path replaces the
  loop over `ticks` in `CollectorHost.execute_round`. Replicas see no `Block`. The owner still
  unpacks them once, for its summaries, streams, alarms and drift.
- **Idle links** run their timers twice a second instead of ten times. Deadlines would remove the
  remaining 0.4 µs, but every state change would have to register one.

## Real time

24,000 sensors on FSK links and 8 nodes, with one checked stream, seed 3801, seconds 250 to 330.
`5d861fb` and `82ef5c8` ran side by side, once, on a machine with a load of 40 to 50. The stages are
from the sampler of `benchmarks/fleet`. µs per reading:

| | `5d861fb` | Now | Cause |
|---|---|---|---|
| Log writes and their thread | 4.11 | 1.51 | Batches |
| Event loop and TLS, with those of all other services | 4.36 | 2.91 | Batches; rounds as callbacks |
| Replication | 3.05 | 2.54 | Fewer rounds; a shorter path for `Write` |
| Timers | 2.00 | 1.13 | Idle links; no separate probe of the lag |
| Worker messages | 0.40 | 0.33 | Rounds |
| **These five** (limit: 0.5) | **13.9** | **8.4** | |
| etcd's client, and the configuration | 4.15 | 4.29 | |
| Drift and alarms | 3.91 | 3.99 | |
| The stream and the API | 2.60 | 2.49 | |
| Periodic merges, archiver and other | 1.36 | 1.36 | |
| Workers; etcd | 15.5; 5.4 | 15.7; 5.4 | |
| Bytes written | 121 | 48 | |
| p99 age, s | 56.55 | 56.76 | |

The steps, with 60,000 sensors on 20 nodes, one run each. Their windows differ, so only the counts
can be compared, and earlier windows have more rate records.

| Per node and second | Window | Transactions | Frames sent | Bytes per reading |
|---|---|---|---|---|
| `5d861fb` | 150 to 240 s | Not counted | Not counted | 146 |
| Batches, with rate commands sent at once | 150 to 240 s | 18.2 | 57 | 124 |
| Rate commands and routine alarm checkpoints in the batch | 270 to 330 s | 2.6 | 22 | 47 |
| And drift checkpoints | 250 to 300 s | 1.8 | 21 | 46 |

### With consumers and alarms

`benchmarks.fleet.load --fsk --sensors 10000 --nodes 5 --seed 3803 --seconds 320 --warm-up 240
--crossings 100 250 315`, side by side, once, at a load of 70 to 100. The later commit has other
changes too, also of the collector. No reading was wrong or missing.

| | `5d861fb` | About `447172e` |
|---|---|---|
| Critical reading to webhook: median, largest, s | 1.42, 20.5 | 1.49, 7.6 |
| p99 age of the median and the worst link, s | 57.6, 69.1 | 57.8, **79.4** |
| Late links of 46; largest age, s | 6; 95 | **11; 235** |
| Query: median, p99, ms | 49, 1,228 | 50, 925 |
| Cores | 0.94 | 0.97 |
| Bytes written per reading | Not reported | **271** |

The worse tail of the ages was not traced. Nor were the bytes. The run had 900 alarm events, each of
whose commits syncs a whole checkpoint and then a chunk, at once and on every replica. If that is the
cause, one write for both, and a wait for events that are not critical, should come first.
A run with 60,000 sensors and 100 consumers passed its time limit, and gave no figures.

## Saturated

`benchmarks.fleet.cost --nodes 5 --cores-per-node 1 --sensors 20000 --workers 6 --seconds 800
--warm-up 500 --seed 3802`, three alternating runs on a quiet machine. Its field waits for the commit
of every tick, so no write can wait for a batch. In the second pair of columns, both fields were
patched to wait only for the tick's answer, as real gateways do on an overloaded node.

| | `5d861fb` | `82ef5c8` | `5d861fb`, patched | `82ef5c8`, patched |
|---|---|---|---|---|
| Node's process, µs | 6.08; 4.96; 4.49 | 4.84; 5.46; 4.80 | 4.81; 3.89; 3.87 | 3.33; 3.59; 3.44 |
| The same over the workers' | 0.52; 0.47; 0.46 | 0.46; 0.47; 0.45 | 0.46; 0.39; 0.39 | 0.34; 0.34; 0.34 |
| All processes, µs | 18.2; 15.8; 14.7 | 15.7; 17.5; 15.8 | 15.7; 14.1; 14.2 | 13.5; 14.5; 13.9 |
| Transactions | | 25,000 | | 4,000 |

**The benchmark shows no gain.** A tick passes four dependent steps, so a node's 13 links split into
small groups, each with its own fsync. Ways to pace that, at 700 or 800 s with seed 2402:

| One run each | Node over workers | Transactions per second of link time | Readings/s |
|---|---|---|---|
| Rounds wait 1, 10 or 35 ms while a worker is busy | 0.58; 0.55; 0.53 | 56; 44; 36 | 256,000; 246,000; 246,000 |
| They wait 35 ms even if it is idle | 0.56 | 28 | 172,000 |
| On another machine: `5d861fb`, four runs | 0.54 to 0.57 | | 215,000 to 222,000 |
| There: only the fsync waits for the worker's answer. **Chosen**, since queries no longer wait. | 0.51 | 29 | 227,000 |

## What stands in the way

We expected 3 µs in real time. After the change the profile is flat: beside the event loop (1.6 µs),
the writer (1.4) and `send_frame` (0.6), no function of these stages has over 0.31. A node sleeps
between short bursts, and 0.5 µs per reading is 1.5 ms per second for its 20 frames each way, its
fsync and 10 timer steps. In order of the expected gain:

1. Polling etcd costs 5.6 µs on 20 nodes: 3.3 in etcd, and 2.3 in httpx for two calls per second.
2. Let the accelerated field run a few ticks ahead of the commits. See the patched columns.
3. Fewer peers per node, by placing links on shared replica sets: frames follow the peers.
4. One vote per frame instead of one per link, and columns for the owner's summaries and feeds.

A periodic merge can see a batch on a peer before it has synced its own copy, and then fetches
those blocks again: 47 to 168 of 290,000 in the patched runs.

## Streams

Zstandard takes a batch of 5,600 to 60,000 synthetic readings from 21 to about 2 bytes each, for
0.03 µs. A batch of one link's second goes from 22 to 6 bytes, for 70 µs. LZ4 gave 3.2 to 3.4 bytes
for 0.02 µs. Each consumer's batch is still encoded separately.
