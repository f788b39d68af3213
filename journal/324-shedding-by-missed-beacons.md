# Shedding links by missed beacons

## Questions that one machine cannot answer
1. [322](322-a-site-under-load.md) blames the predictors' training for the ages after a site's loss. In virtual time a moved link costs only about 0.3 s of CPU in all. Where does a survivor's time go at 600,000 sensors, and which links stay late?
2. With that removed, do a short and a long outage with a second fault stay within an age of 120 s, and recover within 60 s?

The machines are those of 322, with one run per row. They differ in speed by up to twice.

## What a moved link costs
[`experiments/takeover_cost.py`](experiments/takeover_cost.py) gives 13 settled FSK links a new collector after a silence, in virtual time. Figures are per link, for the next 240 s (seed 1).

| Silence, s | 0 | 6 | 12 | 16 | 20 | 30 |
|---|---|---|---|---|---|---|
| Seconds without a lease | 0 | 0 | 9 | 29 | 52 | 64 |
| CPU of the ticks, ms | 246 | 216 | 219 | 260 | 337 | 373 |
| Largest age, s | 69 | 75 | 79 | 83 | 87 | 98 |

Training adds 115 ms, the collector's start 14, and the read of the history 38. So a survivor's 80 new links cost it about 25 s of CPU once, and an age near 100 s. That does not explain ages of 314 and 432 s.
With a silence of 70 and 150 s the ticks cost 350 to 980 ms more, so what is expensive is to stay late.

## What kept links late
A run of `540c16ed` showed it without a fault. One node had registered first and owned 747 links. Four minutes later it still had 544, of which 394 were stalled, while most machines were half idle.
For two of those minutes no replica accepted a single link, and the largest age had reached 772 s when the run was ended.

Both sides decided by the longest wait of a tick: an owner offered links above 0.7 s, and a replica accepted them after five seconds below 0.5 s. A second run logged that wait beside the beacons that were skipped.

- **Healthy nodes wait for 0.5 to 0.9 s.** Half of the ticks need no beacon, and one fit takes 0.1 to 0.2 s. So hardly any node had five quiet seconds, and one with waits of 0.5 to 0.9 s and no missed beacon had given 78 links away.
- **A starved node waits hardly longer.** A worker skips the planning of overdue beacons, which bounds the wait. In the simulation, overloaded workers showed 0.8 to 1.1 s.

## Decision
A worker reports each tick that could have had a beacon but came too late. An owner with misses in four more beacon periods than without offers that many links per period, unleased ones first.
A replica accepts links in proportion to how far its mean wait of three periods is below 0.9 s, and a period with a miss counts as 1.5 s. A standing queue above 1.1 s still causes offers, since the ticks in it have no deadline.

| Option | Result |
|---|---|
| The mean wait of five seconds, with offers above 1.0 s and acceptance below 0.8 | The cold start drained, but nodes took up to five links at once and then missed beacons themselves. The run's faults were spoiled by a runaway command of mine on three nodes. |
| The same per second instead of per beacon period | A simulated node whose links all had their beacons in odd seconds looked half idle, and accepted a link. |
| Keep the lease beside the blocks that a silence has missed (`MAX_QUEUE_SECONDS` 30) | 13 to 65 ms less per link at 16 to 30 s of silence, and up to 22% more late readings. Not worth a special case. |
| No thorough or deep search for a late link | Searches were 20 to 45% of an overloaded worker. But it saves at most 17% of the ticks' CPU, and costs 1 to 3% more bytes. |
| Replicas keep a trained predictor | Not built: it takes 7 MB per link and replica, against the limit of 3 GiB. |
| **Read the history in one batch** | 19 ms instead of 38. Each of three batches had decoded nearly the same log entries. |

**The wrong guess** was 322's, and at first mine: training takes 11 to 49% of a survivor's workers for 25 s, and is then over. It is unchanged, at 70 to 115 ms per link.

## Results
Three figures are for half of the links or nodes, 90%, and the last. Ages are by sample time, so a fault's column starts about 90 s before the fault.

### A short outage, a second fault and a one-way partition: `41dd3b00` with a log line, seed 53601
The first site lost power at second 385 for 120 s. A node of the second site followed 37 s after the return, for 60 s. From second 810, nothing that the second site sent arrived, for 120 s.

| | Cold start, to 300 s | Site lost | Site back, with the second fault | One-way partition | The last 100 s | Limit |
|---|---|---|---|---|---|---|
| Largest age of a link, s | 75, 92, 290 | 70, 82, 141 | 68, 72, 104 | 86, 116, 190 | 69, 78, 105 | About 60 |
| Late links, of 2,972 | 1,213 | 597 | 41 | 1,805 | 10 | |
| Query: median, p99, largest, s | 0.15, 0.81, 2.0 | 0.15, 1.3, 10.2 | 0.16, 1.6, 6.1 | 0.18, 2.9, 19 | 0.16, 0.73, 1.3 | 0.1 |
| New owner after, s | | 3.7, 8.7, 9.3 | 6.1, 6.2, 6.2 | | | 4 |
| The site's replicas recovered after, s | | | 49 | | | |
| A machine computes, % | 61, 66, 70 | 40, 49, 49 | 42, 51, 52 | 41, 58, 59 | 35, 57, 60 | |
| Its event loop computes, % | 31, 36, 37 | 29, 34, 36 | 35, 40, 43 | 26, 47, 48 | 23, 51, 53 | |
| That loop waits for a core, % | 16, 20, 22 | 8, 11, 11 | 9, 13, 13 | 10, 15, 15 | 6, 13, 13 | |
| Its disk is busy, % | 2, 2, 2 | 1, 1, 1 | 1, 2, 2 | 1, 2, 2 | 1, 1, 1 | |
| It sends, Mbit/s | 20, 33, 35 | 20, 31, 35 | 25, 34, 66 | 19, 39, 41 | 17, 42, 62 | |
| Its largest memory, GiB | 1.7, 1.8, 1.8 | 2.0, 2.4, 2.6 | 2.2, 2.5, 2.7 | 2.4, 3.0, 3.1 | 2.3, 3.0, 3.1 | |
| µs per reading in nodes, workers | 16.0, 23.8 | 11.6, 9.8 | 13.3, 7.4 | 12.3, 9.4 | 10.4, 6.2 | 3.3 in all |

All 720 million readings were streamed, stored and acknowledged, and none was wrong or misordered. After the site's loss, nearly all missed beacons fell into the first 30 s.
Two links were still catching up from the cold start then, and the stalled links never became more than those.

The partition moved 1,435 links, since the first site had yet to get its share back. Up to 83 stalled, with a largest age of 159 s. **When it healed, 15 of the 20 nodes lost their etcd leases at once,**
as when a deposed leader revokes them. An election waits for new registrations only if every lease is new, so two busy nodes lost their 311 links, and the age rose again. That is not fixed.

### A long outage and a second fault: `883c7ac8`, seed 53601
The first site was lost from second 393 for 908 s. It returned a minute after the hour, so all nodes sealed during its recovery. A node of the second site lost power 37 s after the return, for 60 s.

| | Cold start, to 330 s | Site lost, to 600 s | To 1,240 s | Site back, with the second fault | The same in 322 |
|---|---|---|---|---|---|
| Largest age of a link, s | 78, 108, 289 | 70, 83, 143 | 69, 72, 103 | 72, 104, 321 | 72, 120, 432 |
| Late links, of 2,972 | 1,507 | 525 | 0 | 504 | 892 |
| Query: median, p99, largest, s | 0.17, 1.2, 3.9 | 0.17, 1.5, 14 | 0.18, 0.53, 1.8 | 0.21, 3.1, 120 | 0.20, 2.3, 190 |
| New owner after, s | | 6.3, 11.1, 14.1 | | 11, 12, 13 | 11, 21, 24 |
| All replicas recovered after, s | | | | 186 | 283 |
| A machine computes, % | 61, 69, 69 | 42, 49, 56 | 40, 46, 48 | 55, 62, 67 | 57, 68, 69 |
| Its largest memory, GiB | 1.8, 2.1, 2.1 | 2.2, 2.6, 2.8 | 2.4, 2.9, 2.9 | 2.4, 3.0, 3.3 | 2.4, 3.5, 3.6 |
| µs per reading in nodes, workers | 16.7, 24.0 | 12.3, 10.1 | 8.3, 6.2 | 20.7, 8.1 | 17.3, 9.8 |

All 972 million readings were streamed, stored and acknowledged, and none was wrong or misordered. Of 30,584 queries, 11 took over 10 s.
The comparison with 322 includes every other change since then. Only the first run above had the old shedding on the same machines, and it was ended early.

### Why the last were last
- **The second fault's links went to few nodes.** An election avoids recovering nodes, so one survivor got 115 links on top of its own, while it served repair and sealed. The returning nodes accept only links with which they have caught up. Up to 187 links stalled.
- **Three queries waited 91 to 120 s,** all from the second fault on. Their links probably had two recovering replicas and a dead one, and so no recovered majority. That was not verified.
- For a few seconds `/cluster` reported an age of 1,031 s, which no stream had. A returning node that owned a link is the likely cause.

## What remains
| Target | Next step |
|---|---|
| An age of 120 s after a long outage | Let an election use a recovering node for the links that it has caught up with. |
| Queries within 10 s | Repair first the links that lack a recovered majority. |
| A partition's end | Let an election wait whenever a majority of the leases has vanished at once. |
| 3 GiB | A node passes it at about 290 links. |

`benchmarks.recovery_storm` passed on one 8-core machine (seed 3611): 18.8 s to recover, a largest age of 77 s, and 1.3 GiB.
