# 600,000 sensors on separate machines

## Questions that one machine cannot answer
1. [300](300-limits-at-full-size.md) found that this fleet collapses when a lost site returns. Do digests, bounded queues and probes prevent that, and what fails first now?
2. The fleet needs about 50 cores with its simulated sensors, and round trips between sites. One machine has neither.

## Method
`benchmarks.hosts`: 20 virtual machines with 2 AMD EPYC cores and 8 GiB, in sites of 7, 7 and 6. Round trips were 20, 40 and 50 ms between the sites, and 30 to 50 ms to the dams. Six further machines ran 100,000 sensors each, on 2,945 FSK links in all, with 102 consumers. Traffic went through tunnels, which took a tenth of a core per node. Speeds differ between such machines by up to twice. There is one run per commit, and the first four were ended early, so their readings were not all checked. A link is *stalled* while a sensor's newest reading is over 120 s old.

## Run 1, `81a025a`: the cold start sustains its own overload
No fault was needed. Half of the nodes stayed at 100% CPU, 1,150 links stalled, and 431 still were after 12 minutes. Those links reported 34 to 60% loss on a radio with 5%.

A beacon is due one second after its tick. A worker that was 1.2 s behind still planned it, which was half of its work. The gateway dropped it, and the collector took the empty slots for losses and planned retries. A grant per block also costs several times the CPU of a standing grant, so a late link is a dear one.

| Change | Reason |
|---|---|
| A tick has a deadline, which the worker checks when it reaches that tick. | The node had only checked that no newer tick had arrived. |
| A round takes leased links first, and then the longest silent. | They stay cheap only while their lease is renewed. |
| Half of the links have their beacons in odd seconds. | All planned in the same 0.6 s of every two seconds. This changes radio format 5, which was still open. |

In virtual time, with 12 links and a worker whose time follows the bytes, the lag after 1,200 s was 1,121 s before, 781 s with the deadline, and 635 s with the order too. That model's single beacons took up to seconds, so it shows the loop but not the recovery. The parity was not measured by itself. On the machines, all three kept the reported loss at 5 to 6%.

Telling the collector that the gateway had dropped a beacon would also correct the loss, but would not save the planning. It was not built.

## Run 2, the deadline with `6683d7f`: shedding makes it worse
A slow owner had just learned to resign a doubling share of its links, to any replica that had not done so in 30 s. That passed its test with one slow node. With all nodes busy, links went back and forth, and within four minutes 1,546 had no answering owner. A third of a node's time went to loading drift history for links that it would lose again.

Now the *recipient* decides. It takes one link per second, and only while it has had spare time for 5 s. The coordinator's rebalancing was the other candidate, but it pauses while a node is down, which is when it is needed. Publishing each node's load in etcd would have limited no recipient across several senders.

## Run 3, `8f21319`: no collapse, but a slow return
The cold start drained, to 67 stalled links after 11 minutes; four nodes had started late and owned a third of their share. The first site then lost power for 120 s. New owners took 10.8 s at the median and 15.1 s at the 90th percentile. After the return, 1,100 links were stalled, and a quarter of the 5,045 replicas was still recovering after seven minutes.

| Cause | Change |
|---|---|
| An election built all 600,000 `SensorInfo` on the event loop, to find the links' centroids. So did every `/cluster`, in a thread. | Both read the columns. |
| The deadline bounds a worker's delay, so the test for overload no longer fired. | A second counts as slow if any tick in it was late. |
| A busy node handled one repair frame per round. Its peers could not recover without its summaries, and could take none of its links before that. | Repair gets up to a fifth of its time, and a replica accepts links once it has caught up with one recovered peer. |
| Eight links at a time fetched their two minutes, at seconds per answer. | 32 do. |

We first took the limit on batches for the whole cause. But the blocks had all arrived while half of the links still waited, for one node.

## Run 4, `926d7f0`: the returning nodes hold each other up
The cold start stalled at most 47 links, and the largest age then settled at about 70 s. Without the first site, about 230 links stalled, and the largest age had reached 204 s when it returned. A node took 28 to 38 s to start. Recovery then stood at 4,227 of 5,109 replicas for four minutes, with 1,150 links stalled. The hour's sealing fell into the same minutes.

A recovering replica asked every peer for its summary again and again, also the other returning ones, which had nothing new. Those answers queued before the survivors', so the survivors seemed silent, and the merges with them were aborted and begun again. Returning replicas now ask each other once, and the archive yields while its node is overloaded.

## Run 5, a build with the changes of `9ffc713`: one replica set does not recover
The cold start drained to one stalled link in 500 s. The first site lost power at second 553, and returned at 673. Three figures are for half of the links or nodes, 90%, and the last; ∞ is a reading that had not arrived when the benchmark gave up, 240 s after the last sample.

| | Cold start, to 420 s | To 540 s | Site lost | Site back, to 1,260 s | Limit |
|---|---|---|---|---|---|
| Largest age of a link, s | 77, 98, 345 | 76, 127, ∞ | 93, 194, ∞ | 105, ∞, ∞ | About 60 |
| Query: median, p99, largest, s | 0.16, 1.2, 2.3 | 0.12, 0.35, 0.73 | 0.26, 6.2, 30 | 0.46, 6.7, 39 | 0.1: two round trips |
| New owner after, s | | | 7.9, 9.3, 22.7 | | 4: the lease |
| A machine computes, % | 60, 73, 86 | 37, 45, 49 | 51, 83, 84 | 56, 91, 92 | |
| Its event loop computes, % | 31, 42, 48 | 23, 31, 32 | 36, 51, 56 | 51, 65, 66 | |
| That loop waits for a core, % | 16, 23, 32 | 7, 9, 10 | 12, 28, 30 | 12, 35, 36 | |
| Its disk is busy, % | 2, 2, 2 | 1, 1, 1 | 1, 2, 4 | 2, 5, 5 | |
| It sends, Mbit/s | 18, 35, 39 | 14, 35, 37 | 19, 38, 42 | 28, 51, 58 | |
| Its largest memory, GiB | 1.5, 1.6, 1.7 | 1.5, 1.7, 1.7 | 1.7, 2.2, 2.6 | 2.0, 2.7, 3.2 | |
| µs per reading in nodes, workers | 13.3, 20.3 | 9.2, 10.3 | 14.7, 16.1 | 18.7, 15.3 | 3.3 in all |

The consumers checked 761 million readings. None was wrong or misordered, and **25.6 million had not arrived**. The sensors were then stopped, so the run does not show that those would have. Acknowledgements were not audited. One part's check of the store finished, with 0.5 of 126 million readings not stored and none wrong.

I expected the repeated summaries to be the whole cause, and they were not. Ten minutes after the return, five of the seven nodes had recovered. The other two still had 1,265 recovering replicas, until the sensors' samples ended: **859 s** in all, against a target of 60. About 700 links were stalled meanwhile.

### Why the last were last
- **The 20 nodes form four fixed replica sets,** each with a quarter of the links. The three that lost two members each put that quarter on three machines. A link can move only within its set, so the idle time of the other sets could not help.
- **The last set's three survivors had 4 to 6% idle time,** and its two returning nodes 28 to 41%. Those could take no link before they had its summary and blocks from a survivor, which gives repair at most a fifth of its time. So this overload still sustains itself.
- **Much of a survivor's time was not collection.** In one profile of its own process, tier sets took about 17%, planning the polls of streams 15%, alarms and drift 16%, the search for obsolete envelopes 7%, and building summaries 5%. Late links add to all but the first.
- One node was reported unreachable for two minutes under that load, and about 230 links as unavailable.

### What to try next
1. Postpone tier sets and the search for obsolete envelopes under overload, and plan a poll only for the sensors that have changed.
2. Let a returning replica recover from one survivor first, so that it can take the link after one exchange instead of three.
3. Spread the replica sets, and measure what that costs in batching and in the chance of losing a majority.
