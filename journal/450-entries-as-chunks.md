# Entries are chunks

## Problem
Readings could enter only by radio. Loaded and manual ones must be exact, sparse, correctable, and as durable as an acknowledged reading through failover, old and empty disks, moves, backups and restores.

## Options for their replication
| Option | Verdict |
|---|---|
| Blocks with raw float symbols | An hourly series is 131,400 ranges of coverage per sensor, in every summary. Blocks merge by union, so nothing could be corrected. Not built. |
| Parquet files, moved as segments are, and a new record per commit | This was the plan. Segments are offered by the seconds that they cover, so repair, reconciliation, removal, both backups and the restore would each need a second path. Not built. |
| **Chunks** | The alarm log's `LogChunk` is a keyed payload whose header is in a period's digest. All those paths carry it already. Replication needed one change: a reply has at most four parts. |

The first version kept the payloads in `log.sqlite`, like the alarm log's. Every start checks and reads that whole file, a node's backup copies it with `VACUUM INTO`, and a salvage reads it into memory, so 445 MB of history would have been paid each time. The payloads are now files. With 134 million values, opening the store takes 0.09 s.

## What reusing chunks hid
Found by reading each user of chunks, or by the seeded run:
- A cluster's backup dropped every period before the retention horizon, with the entries in it.
- A restore measures its progress by radio coverage, so it served a link whose entries were half restored. The mark `entries/mark/1` comes back first and prevents that.
- Chunks were scrubbed only after a link had sealed an hour, which a link without a radio never does.
- A header with an integer time encodes differently on the owner than after a decode, so the digests never converged. 19 of the first 24 seeds failed on that.
- The headers were first spread over the periods of their rows. A dense month then puts gigabytes into three objects of a backup. They now use 256 fixed periods before 1900.

## Order of commits
A write that timed out can be on a minority, and repair can make it durable after later commits.

| Option | Verdict |
|---|---|
| A head pointer in a state record, which each owner rewrites before it serves | Linearizable, but it voids commits: a restore of one node's backup, or a returning disk, could not add its loads. |
| **Union, ranked by (epoch, revision)** | A late commit ranks below its successors, so it only fills seconds that have no later value. |

A link's revision is its number of commits. Each commit also has the revision at which it was written, so one that sits later in the list shows that another has surfaced before it, and `list_changes` goes back that far. Nothing is written to repair the order. In 700 seeds, with 65,000 confirmed writes and 23,600 faults, 12 commits surfaced that way and no history was invalid. The checker does find an owner that skips its read barrier.

The revision is not the register's, as first planned: a weekly entry would have changed the configuration on every node.

## Decisions
- **Retention never deletes entries.** It exists for a byte per second and sensor. Applied to entries, ten years of retention would silently delete the loaded history before them.
- **Entries name sensors by id,** so a restore that reassigns addresses does not concern them.
- **A range before a sensor's first sample now needs a read barrier.** It counted as fully covered, but a deposed owner cannot know that no history has been loaded there.

## Left
- Nothing deletes the parts of a refused or abandoned load. Union has no deletion, so that needs a replicated record of which parts are garbage, and a rule for a load that is still staging them.
- The cost of many small loads is in [451](451-reading-entries.md).
