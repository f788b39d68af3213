# Repair moves sealed files

## Problem
A wiped node was rebuilt at 6.6 MB/s, and at 0.3 with 117 gaps per sensor and period ([304](304-ten-years.md)). The source decoded
Parquet into blocks, and the receiver logged and sealed them again. Ten years would have taken six days.

## Decision
A merge still compares digests ([350](350-digests-by-period.md)). For a period that lacks sealed seconds, it sends its own encoded
coverage, and the peer offers the indexes of the segments that add enough. The files then travel in pieces, as ordinary bulk messages.
So the probes, windows and priorities of [351](351-probes.md) apply, and the seeded simulation runs the same code.

| Question | Chosen | Not chosen |
|---|---|---|
| What makes two segments equal? | Their seconds. One key has one value. | Names from a hash of the files: replicas cut a period differently, and PyArrow's bytes can change with its release. |
| The copy's name | A new one | The source's. A compaction of a damaged segment removes its input by name, and could then remove the intact copy. |
| Several sources | Different periods from different peers | Pieces of one file from several peers need equal bytes, and gain nothing once a node has more than eight periods to copy. |
| After a restart | Completed segments stay, and at most eight are begun again | Keeping partial files would save at most 1.5 GB of 3.2 TB, and needs rules for stale ones. |
| Who checks a piece? | The receiver. It repeats a failed piece with a flag, and only then does the source check its file. | Checking at the source too needs the parsed index for every piece, and 20 receivers overflow its cache of 16. |
| Read back from the disk? | No. The copy inherits its source's time of the last scrub, so scrubs stay spread out. | It would halve the speed on one disk. |
| When is a file worth it? | If an eighth of it is new. A block costs about 20 times as much per reading. | |
| Lost ranges | Written as one encoded entry per period | 35,000 records per period, through the writer of the log |

Two races were found by reading. The segments that a copy makes redundant are listed *before* it is installed: a later listing
could include a compaction of the copy, and each would then remove the other. And the installation holds the lock of
`rebuild_coverage`, so that a rebuild after damage cannot be overwritten by the coverage of the undamaged offer.

## Results
`benchmarks.history.rebuild`: five real nodes, a live link at speed 10, and links of 300 sensors with 29.5 days each, in the segments that
compaction leaves. Every byte of the rebuilt archive, 20 days per link and the live readings were checked. The cap is one token bucket of
1 Gbit/s for all traffic of all nodes. The time runs from the node's first staged file until it has recovered; its start takes 4 to 6 s more.
The machine had a load average of 20 to 50 on 32 cores. (B) ran on a separate VM, whose host was busy too.

| Case | GB | MB/s | A file copy over TLS | Commit of a tick, p50 and p99 in ms: before; during |
|---|---|---|---|---|
| 1 Gbit/s (B) | 3.3 | 124 | 124 | 13, 28; 38, 51 |
| 1 Gbit/s, 13 gaps per sensor and day | 5.5 | 119, 119 | 121 | 19, 59; 42, 111 |
| 1 Gbit/s, ten years of one sensor per link: 11,580 files (B) | 3.6 | 63 | 124 | 11, 26; 15, 37 |
| No cap, pieces of 512 KiB | 5.5 | 250, 252 | 566, 442 | 11, 354; 9, 32 |
| No cap, pieces of 1 MiB and `pwrite` | 5.5 | 355 | 594 | 9, 23 during |
| The same (B) | 6.5 | 220 | 376 | 15, 39; 12, 35 |

At 119 MB/s, ten years of a node take 7.5 h (extrapolated). The third row shows 14 ms per segment, or five minutes for a node's 20,000.

**Without a cap it reaches 60% of the file copy, and the aim was 80%.** The event loop is then 65% busy, mostly in `SSLObject.read`, which
gives up the GIL for each record of 16 KiB and must regain it from the threads that check and write. Larger pieces and four system
calls per piece instead of ten gave the step from 250 to 355. The next step is a process of its own for bulk connections, or kernel TLS.

## Tiers
The first version derived them again. That keeps up without gaps, but for ten links with gaps it ended 107 s after a copy of 46 s.
A row of a tier set proves that it applies ([390](390-rollup-tiers.md)), whichever segments it came from. So a node now asks its peers for a
set of the same period, seconds and valid ranges, and lists its own segments as the sources. The same case then ended after 5 s.
The archiver also waits with a period's tiers until repair has passed it, since a set is rewritten only every 86 minutes.

## Moving less
| 200 links, 5 replicas | Copied before | Copied now | Triples of nodes that are a majority of a link, before | Now |
|---|---|---|---|---|
| 20 to 21 nodes | 41% | 5% | 14% | 6% |
| 20 to 22 | 42% | 9% | 13% | 8% |
| 20 to 25; to 40 | 16%; 51% | The same | 2%; 1% | The same |
| 20 to 30, one at a time | 314% | 42% | 1%, and up to 14% on the way | 6%, and up to 9% |

[032](032-placement.md) expected single moves to multiply the replica sets. They do, to 35, but those sets share four of five members, so they add few triples.
Growth plans both ways, and takes the fewest copysets if that copies at most a quarter more. A node that returns during its rebuild is first
put back into the sets that still have it, and a change that no longer leads to its target is aborted.

## Periodic merges
One could see a routine write on a peer before the owner's frame had arrived ([380](380-batched-writes.md)). It now waits 0.3 s after its first page.
A merge for a missed write does not wait, so frames that the network reorders can still cause a refetch.

## Checks
`cluster_simulation --archives` gives the simulated nodes real archives, each cut differently, with periods of an hour and pieces of 1 KiB.
It adds kills during a copy and undetected damage to the usual faults. 328 seeds passed. The first 120 had 235 interrupted copies and 95 damaged pieces.

## What remains
- The uncapped speed, above.
- A link counts as recovered only at the end, and newest-first across links makes all end together.
- Dense gaps were measured only for a month. Over years, the tier planner decodes every segment's coverage at each pass while a link changes.
- The time left covers the links whose copy has begun. A drain begins six per node at a time.
