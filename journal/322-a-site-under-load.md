# Losing and regaining a site at 600,000 sensors

## Questions that one machine cannot answer
1. [314](314-separate-machines.md) ended with a recovery of 859 s. Which mechanism held it up, and does it end within 60 s now?
2. Do ages return to normal after a long outage, a one-way partition, a slow disk and a second fault?
3. At which load is the cluster late, does it recover from that, and how does that load grow from 5 machines to 20?

Each needs about 50 cores, round trips between sites and machines that fail by themselves.

## Method
As in 314: 20 two-core virtual machines in sites of 7, 7 and 6, six machines for the sensors and 102 consumers, and one run per row. The runs overlapped in time, each on its own machines.
Machines differ in speed by up to twice. A link is *stalled* while a sensor's newest reading is over 120 s old.

## What held up the recovery
A local run came first: 75,000 sensors on five nodes with one core each, of which two were lost for 120 s. It recovered in 38 s, so it did not reproduce the failure,
but it showed the first two rows. The others are from a first run on the machines, which was ended early.

| Cause | Measured | Change |
|---|---|---|
| Each returning replica changed the link's token, and each change began a round of claims. | Up to 8 rounds per link. With their summaries, 35% of a survivor's CPU | An owner waits for the recovering replicas, and runs one round. |
| Full garbage collections | 8 to 9%, in pauses of 0.9 s | They run on a timer. |
| **Each probe was a disk read.** Reads ran one at a time, and each waited for the interpreter's lock. | 300 to 1,024 reads queued. A new owner's history expired behind them, and was requested again. | Probes bypass the queue, six reads run at once, history goes first, and the switch interval is 0.5 ms. |
| A lost site's links could go to only three nodes each. | [321](321-overlapping-replica-sets.md) | Replica sets overlap. |
| The election chose the node with the fewest links, which was the one that had just shed them. | The slowest node went from 36 links to 240, and then 405. | Such a node counts as up to four times slower. |
| An owner resigned when busy peers voted late. | The same node got those links. | The timeout is 40 s while the peers send other messages. |
| Periodic summaries rebuilt the whole table. | 15% | They merge what has changed, and are paced. |
| Each change of owners applied the whole configuration. | 4.6% | It applies the links that changed. |
| Tier sets, the search for envelopes and the loads of drift history | 17, 7 and part of 16% in 314 | They yield while the node is busy. |
| A start read the log in small pieces. | 28 to 38 s | A prefetch; 12 to 19 s with ten minutes of log |

A second run recovered from the site's loss in 50 s. It then got a one-way partition, 20 disk operations per second in a whole site, that site's power loss and a second fault,
with at most 140 s between them. Up to 1,021 links stalled, the largest age was 727 s, and 0.5 of 785 million readings had not arrived at the end.

| Cause | Change |
|---|---|
| Two thirds of the writes that shed or resigned links lost their race in etcd, some for over a minute. | Nodes send them to the coordinator, which writes them together. |
| A node shed random links, one per second. | Late ones go first, and up to three. |
| All late links shared a worker's remaining time, so none regained its lease. | [323](323-late-links-in-turn.md) |

## Results
Three figures are for half of the links or nodes, 90%, and the last. Ages are by sample time, so a fault's column starts 60 s before the fault.

### Three faults in a row, `a2bfc07`, seed 52601
The first site lost power at second 502 for 120 s. From second 1,118, nothing that the second site sent arrived, for 120 s. From second 1,580, two nodes had 20 disk operations per second for 120 s,
while all nodes sealed the hour.

| | Cold start, to 440 s | Site lost | Site back, to 900 s | One-way partition, to 1,520 s | Slow disks | The last 260 s | Limit |
|---|---|---|---|---|---|---|---|
| Largest age of a link, s | 76, 95, 292 | 73, 92, 124 | 69, 72, 118 | 86, 125, 314 | 69, 88, 118 | 68, 72, 89 | About 60 |
| Late links, of 2,911 | 1,106 | 1,257 | 151 | 1,920 | 457 | 0 | |
| Query: median, p99, largest, s | 0.14, 0.85, 1.6 | 0.16, 1.9, 16 | 0.17, 1.6, 19 | 0.24, 3.3, 24 | 0.19, 2.5, 17 | 0.18, 0.95, 2.4 | 0.1 |
| New owner after, s | | 5.5, 8.0, 10.7 | | | | | 4 |
| All replicas recovered after, s | | | 63 | | | | |
| A machine computes, % | 52, 67, 67 | 45, 58, 68 | 46, 63, 71 | 60, 73, 79 | 59, 83, 84 | 56, 81, 87 | |
| Its event loop computes, % | 31, 39, 44 | 32, 40, 42 | 35, 46, 52 | 38, 46, 48 | 36, 43, 46 | 32, 42, 44 | |
| That loop waits for a core, % | 11, 21, 21 | 9, 14, 19 | 7, 15, 19 | 14, 25, 25 | 14, 25, 28 | 13, 23, 31 | |
| Its disk is busy, % | 2, 2, 3 | 1, 1, 3 | 1, 2, 2 | 3, 5, 8 | 7, 60, 61 | 4, 12, 14 | |
| It sends, Mbit/s | 19, 36, 38 | 19, 37, 43 | 21, 49, 52 | 22, 40, 42 | 17, 35, 37 | 17, 30, 33 | |
| Its largest memory, GiB | 1.7, 1.9, 2.0 | 2.2, 2.3, 2.5 | 2.4, 2.6, 2.7 | 2.6, 3.0, 3.1 | 2.7, 3.1, 3.1 | 2.7, 3.2, 3.2 | |
| µs per reading in nodes, workers | 14.9, 17.2 | 12.8, 10.3 | 13.4, 7.1 | 15.5, 11.5 | 21.9, 7.3 | 16.3, 7.3 | 3.3 in all |

All 1,188 million readings were streamed, stored and acknowledged, and none was wrong or misordered.

### A long outage and a second fault, near `d9e791c`, seed 52501
The first site was lost for 914 s. A node of the second site lost power 37 s after the return, for 60 s. This build still had the races in etcd.

| | Site lost | Site back, with the second fault |
|---|---|---|
| Largest age of a link, s | 72, 88, 170 | 72, 120, 432 |
| Late links, of 2,979 | 362 | 892 |
| Query: median, p99, largest, s | 0.20, 1.0, 13 | 0.20, 2.3, 190 |
| New owner after, s | 6.7, 8.8, 9.5 | 11, 21, 24 |
| All replicas recovered after, s | | 283 |
| A machine computes, % | 54, 64, 71 | 57, 68, 69 |
| Its largest memory, GiB | 2.3, 3.2, 3.3 | 2.4, 3.5, 3.6 |
| µs per reading in nodes, workers | 15.1, 11.0 | 17.3, 9.8 |

All 1,116 million readings were streamed, stored and acknowledged. Six minutes after the second fault, shortly before the samples ended, 76 links were still stalled.

A third run repeated the two-minute outage during the cold start's end and the hour's sealing (seed 52701): new owners after 7.5, 9.9 and 10.6 s, recovery after 84 s, and 3.0 GiB. All its 468 million readings were streamed, stored and acknowledged.

### Why the last were last
- **Second fault.** Two returning nodes owned nothing, so the election gave each about 120 of the failed node's links, while each had over 700 replicas to recover.
  The slower one collected 30 of them, and needed 25 attempts to resign the others. An election now avoids a node that is catching up. That change has only unit tests, and was not run on the machines.
- **One-way partition.** About 1,030 links moved at once, and up to 210 stalled. Most nodes had idle time a minute after the end, but 17 links were still stalled after 195 s, and the last after 380 s.
- **Recovery.** A node's start takes about 20 s of the 50 to 84.

## The load at which the cluster is late
Five two-core machines without round trips got 50,000 more sensors in each step, at `5618814`.

| Sensors | Delivered per second | Links |
|---|---|---|
| 150,000 and 200,000 | All | On time |
| 250,000 | 251,578 | 74 of 1,212 late, by up to 245 s |
| 300,000 | 284,000 to 296,000 | Up to 117 stalled |
| Lowered again | All | None late; the largest age was 85 s. |

The throughput stays within 4% of its peak under overload. The store had every reading, and all were acknowledged, but 494,115 readings of the last two parts
had not reached the streams 240 s after their last sample. The largest node took 3.7 GiB.

With saturating sensors, 6,000 per node, 20 machines delivered 2,006,487 readings per second and five 520,843: **3.85 times** as many, in seconds 30 to 120 of one run each.
All 720 million readings were streamed and stored.

## Wrong guesses, and what was dropped
- I expected the background work of 314's profile to be the cause. Removing it freed CPU, but the recovery still stood behind the queue of reads, which no profile shows.
- A condensed log would halve the replay at a start, from 4.2 to 2.3 µs per row. That did not justify a format.
- A fast path for merging equal summaries gained nothing.
- Survivors merged a silent owner's summaries while its lease expired, in the third run. New owners came no sooner than in the other two, so it was removed.

## What stands in the way
| Target | Obstacle |
|---|---|
| A new owner in 10 s, and no late link | A new owner trains 4 to 7 predictors per second, so most moved links lose their lease and then cost four to five times the CPU ([323](323-late-links-in-turn.md)). Replicas would have to keep the predictor's state. |
| Recovery in 60 s | A start replays the hour's unsealed log, at 4.2 µs per row. |
| 3 GiB | An owned link takes about 7 MB, so a node passes 3 GiB at about 285 links. A node that has given links up keeps most of that memory. |
| 18 µs per reading at 60,000 sensors | The node's profile is flat: rounds 32%, streams 15%, TLS and transport 11%, the writer 9%, alarms and drift 5%. |

The last target came no closer. `7573132` and `7769c44` ran at the same time on each of two 8-core machines, with 30,000 sensors on 10 nodes (seeds 53124 and 53125, seconds 240 to 480).
A reading took 24.7 and 26.2 µs in the older nodes, and 26.0 and 27.2 in the newer: **4 to 5% more**. The workers went from 10.8 and 11.3 to 8.5 and 9.1.
Whether the additional peers or the new features cause the rise was not separated.
