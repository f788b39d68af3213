# Comparing replicas by digests

## Problem
Every claim, recovery and periodic merge sent a whole summary, and a summary grows with a link's age
([300](300-limits-at-full-size.md)). In the simulation, a failover and a recovery of one link of six sensors sent
31 kB when it was new, and 7.3 MB with 1,000 lost ranges per sensor and 1,000 chunks.

## Decision
A store keeps a summary as immutable, encoded periods of ten days (`storage/packed_summary.py`). A query
has the sender's digests, and the answer the periods that differ (`replication/comparison.py`). The
sender thereby knows the other summary exactly. We chose that over a protocol that reasons about
digests, because the safety argument, which is about summaries, then stands unchanged.

| Option | Why not |
|---|---|
| A Merkle tree | Three or four round trips to find the newest period, which always differs on a live link. Two levels need one, and two for an old difference. The flat list of ten years is 5 kB. |
| Additive digests, F(stream, end) - F(stream, start) | They ignore cuts too, but only if no block overlaps another, so each needs the merged set anyway. BLAKE2 of that set's canonical encoding is simpler. |
| One array for all old periods | Each batch of a rebuild would merge the whole history again. |
| Days instead of ten days | Ten times the objects. A period without gaps is 2 kB for 300 sensors at either length. |

The owner decodes the periods on which a quorum agrees once per epoch, and compares only the others.
It writes back a lost range only if no quorum has it: before, one empty voter made it send all of them to every replica.

## The rest of the history's cost
Digests alone left the memory and the start. Figures are for one link of 300 sensors with 1,000 gaps each.

| Change | Before | After |
|---|---|---|
| An owner's lists share one `uint32` array (`storage/range_list.py`), and its collector gets their union | 1.28 s of CPU for a failover, and 130 bytes a range | 0.24 s, against 0.12 for a new link; 8 bytes |
| A fragmented segment keeps its coverage encoded, in the encoding of a period | 85 MiB, and 1.35 s of each start | 3.4 MiB and 0.03 s; 0.43 s until a manifest of version 1 is rewritten |
| The log stores lost ranges as encoded periods | One record per range, rewritten every hour | 5 bytes a range, adopted without decoding |

The cost: a link with ten years and no gaps opens in 21 ms instead of 3.

## Results
`benchmarks.recovery_storm` kills two of five nodes, on a shared machine with a load average of about 35. Every streamed reading was right.
With its defaults, 182,000 sensors on one core per node, all replicas recovered after 17 and 23 s in two runs, at 1.2 GiB. Entry 300 has 173 s and 2.0 GiB.

These have `--sensors 1000 --idle-sensors 14000 --downtime 20 --observation 40` and no pinned cores. The three cases ran side by side, three times.

| History of the idle links | Failover, s | Recovery, s | Peak memory, MiB |
|---|---|---|---|
| None | 2.2, 0.9, 0.9 | 6.7, 6.0, 8.8 | 425 to 430 |
| 1,000 lost ranges per sensor, and a chunk a week (520) | 1.3, 1.1, 2.5 | 7.9, 7.0, 9.4 | 586 to 590 |
| The same with 5,000 chunks per link | 3.7, 3.0, 2.7 | 12.4, 10.4, 10.1 | 752 to 756 |

The aim was 1.5 times a new cluster. The medians of the second row are 1.4, 1.2 and 1.4 times, and those of the third 3.3, 1.6 and 1.8.
The status is polled twice a second, so the failovers are coarse. The seeded history has no readings between its lost ranges and no entries in its chunks,
and its links have no collector. The table above measures those parts separately, except for the entries.

## Checks
Odd seeds of the simulation shorten the periods to 8 s and the pages to 100 bytes. A mutant that ends every comparison
after its first page failed 9 of 20 such seeds. `RangeList` is cast to `list`, so no type check finds a use that needs
a real one. We ran the tests of its consumers with every list packed, which found one: a message to a worker.

## What remains
- **Chunk headers** cost 480 bytes each in `RecordLog`, and the start replays every chunk. Sealing old chunks into the archive would end both.
- **A batch of repair** subtracts one whole period, which is about a million ranges with 3,600 gaps per sensor.
- **For the repair of files:** a complete ten-day segment with many gaps has `stored_coverage == Period.covered`. `Merger._start_batch` has the
  missing part of one period, and is where a request for that period's segments belongs. The stream is any int64 in both encodings.
