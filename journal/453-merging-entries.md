# Merging entries

## Problem
A query paid for each write that had its sensor, and the owner indexed each row of small writes in memory ([451](451-reading-entries.md)).

## Options
| Option | Verdict |
|---|---|
| A commit that replaces old runs by sorted parts, as 451 proposed | It is replicated and backed up, frees nothing because union has no deletion, and must be ordered against commits that surface. Not built. |
| Derived blocks of the current values | Each withdrawal, surfaced commit or read of an earlier revision would invalidate them. Not built. |
| **Derived blocks of all versions, with each row's commit** | The reader's rules apply per row, so nothing invalidates a block. |

A row names its commit by the position in the checkpoint, not by rank, so a surfaced commit only changes one mapping. A checkpoint names the prefix of each page that it has, and an owner uses it only if those are durable. Only a sensor's last block is rewritten, and it is inside the checkpoint, so there are no garbage files. Parts with long runs are not copied.

## Measurements
`benchmarks.entry_aging`: 167 sensors, hourly for ten years, with the values checked. CPU time on a machine at a load of 35 to 60. *Before* is one run of `fb8d6050`, and *after* has two seeds. Earlier releases have no entries.

| | Daily, before | After | Hourly, before | After |
|---|---|---|---|---|
| Index after a failover, s | 0.79 | 0.02, 0.04 | 35.4 | 0.8, 1.1 |
| Its memory, MiB | 193 | 8 | 5,928 | 112, 119 |
| One sensor, ms | 765 | 21, 37 | 43 | 25, 19 |
| All sensors' day, ms | 54 | **87, 74** | 671 | 86, 73 |
| All sensors, monthly, s | 16.6 | 1.4, 1.1 | 5.8 | 1.2, 1.1 |
| A write, median, ms | 35 | 21 | 306 | 24, 20 |
| The slowest of 128, ms | 49 | **131, 163** | 1,233 | 960, 1,207 |
| Store, MB | 35 | **47** | 50 | **73** |

A day is slower than from its one daily file, since it decodes half a year of each sensor.

On five real nodes, `benchmarks.entry_queries --instruments 167 --dams 1 --years 5 --days-per-load 1`, both versions at once, one run each:

| Wall time | Before | After |
|---|---|---|
| 1,827 loads, s | 149 | 148 |
| One sensor: raw; as local days, ms | 528; 466 | 62; 27 |
| The dam's day, ms | 73 | **122** |
| Its year, daily; all local months, s | 0.79; 4.8 | 0.40; 0.80 |

After that run's restore, one sensor took 1.1 s again. An owner tried the checkpoint only after 64 further commits, so one that had failed to merge, probably for a part that was not restored yet, stayed unmerged. It now also takes one that its replica has written since. A test covers that, but the run was not repeated.

## Left
- The checkpoint has a header per commit, and the owner indexes all of them again after every 64. That is the slowest write and the failover. Columns of ranks and ids would remove both.
- A merged commit's runs are read from its page. Listing the loads of a rare sensor reads all pages: 6.4 s after 87,660 writes. The blocks know its commits.
- The parts of abandoned loads stay. A replica cannot delete them alone, since repair would return them, and a replicated deletion must not race a commit that timed out and surfaces later. A horizon would do: a state record that forbids commits of parts which were staged before it.
