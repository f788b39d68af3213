# What a live write waits for

## Problem
Dropping a link stalled a node's writes for 0.8 s (105). Reading the store found more work of that kind:

| Operation | Lock that a write needs | Work under it |
|---|---|---|
| Drop | Write | Deleted the link's rows, and all rows that a seal had released, in one transaction |
| Rebuild after damage | Write | Read the link's whole log |
| Rewrite of metadata | Write | Built the summary |
| Deletion after a seal | Write and index | Sorted all released ids |
| Summary, rollups, repair read | State | Built the summary |
| Log read, release of an hour | Index | Decompressed the index, and filtered it in Python |

## Decision
Each operation copies its input under the lock, which shares the compressed chunks, and works outside. An
operation that installs a result first adds what was written meanwhile. `tests/storage/test_concurrency.py`
suspends each in its long step and writes. Seven of the eleven cases that we ran on the earlier code fail there.

A drop only unindexes, and the archiver deletes. The rows of one link lie on different pages, so a transaction is
limited in runs of consecutive ids as well as in rows. The rule of one pending drop per node is gone.

| Option for the drop | Assessment |
|---|---|
| A tombstone entry | Not built. It needs a new log format, and must outlive the rows that it covers |
| A log file per link or hour | Not built. The first costs a sync per link; the second does not help a drop |
| **Nothing durable** | A restart before the deletion restores a part of the link. That equals an old disk, and a recovered majority already has all of it. A crash between the log and the archive could do that before |

## Measurements
`python -m benchmarks.storage_load SCENARIO --links 50 --hours 1` on 2 cores with a load average of 10 to 15. The
slowest write of each run, in ms. Without background work it took 10 to 20 ms.

| Code | Rebuild | Drop | Seal |
|---|---|---|---|
| Before | 211 | 482 | 274 |
| Snapshots and deferred deletion | 18, 27 | 64, 57 | 379, 417 |
| Also summaries merged by the archiver | 21, 13 | 28, 64 | 45, 93 |

## A wrong guess
We attributed the seal's column in the second row to the busy machine, or to checkpoints. Timing the parts showed
at most 29 ms for a deletion, and 178 ms of CPU in the write itself: the benchmark's links are equal, so all 50
reached the threshold for merging their summaries in the same write. The archiver now merges at that threshold. A
write merges at four times the size, so that a replay, or a store without an archiver, stays bounded.

## Open
A write still waits for one deletion and its checkpoint, and competes for the GIL. Repair still builds one link's
summary on the event loop and in the writer. No fleet was measured with these changes.
