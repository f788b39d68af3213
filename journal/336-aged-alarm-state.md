# Ten years of alarm state

## Problem
With 5,000 chunks per link, failover, recovery and memory were 3.3, 1.6 and 1.8 times those of a new cluster ([350](350-digests-by-period.md)). That benchmark's chunks have no entries and its sensors no readings, so it hid three more costs, which came from reading the code:

- The checkpoint listed every chunk's key, and every step compared all of them.
- Each lost range split a sensor's evaluated ranges for ever. 1,000 per sensor would be about 2 MB in each checkpoint.
- Drift unpacked all those ranges, at 130 bytes each.

## Decisions
- Headers are encoded by period (`storage/chunk_index.py`), at about 80 bytes instead of 480. A summary after a new chunk takes 0.3 ms instead of 6.
- The checkpoint lists the chunks of 30 days. A branch that returns later is only in the log.
- A gap that has been lost for 60 days counts as evaluated. Drift keeps a week of ranges.

Merging old chunks into one per period was rejected. A replica could drop a chunk for a merged one that no majority holds, so quorums would have to reason about both.

## Results
`benchmarks.recovery_storm --sensors 1000 --idle-sensors 14000 --warm-up 12 --downtime 20 --observation 25`, side by side, three times, at a load of 25 to 45.

| History | Failover, s | Recovery, s | Peak memory, MiB |
|---|---|---|---|
| None | 0.8, 1.0, 0.9 | 7.0, 6.2, 5.8 | 437 to 448 |
| 1,000 lost ranges per sensor, and 5,000 chunks per link | 1.2, 1.3, 1.5 | 10.7, 10.0, 11.7 | 681 to 685 |
| Ratio of the medians; in entry 350 | 1.4; 3.3 | **1.7**; 1.6 | **1.54**; 1.8 |

The aim was 1.5. The recovery has not improved, because **a start still reads every chunk** from the log: 5 to 8 µs each without entries, or 2 to 3 s for these 350,000, and real ones have several kB. Sealing the chunks of old periods into files of the archive would end that, and needs repair and backup of those files. The owner still decodes its links' headers, for about 35 MiB.
