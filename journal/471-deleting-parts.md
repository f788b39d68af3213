# Deleting the parts of abandoned loads

## Problem
Chunks merge by union, so the parts of a refused or abandoned load stayed on every replica and in every backup ([453](453-merging-entries.md)). A deletion must never take a part that a commit names or will name. It is also the first change of format through the cluster version ([470](470-cluster-version.md)).

## Options
| Option | Verdict |
|---|---|
| A horizon: no commit of a part that was staged before it, as 453 proposed | A header has no staging time, and one would make the digests of a repeated load differ. Not built. |
| A state record with the deleted keys, which filters summaries as the retention does | The retention's filter is in eight places of repair, backup and restore. The record would grow for ever, and travels with every summary. Not built. |
| Each version of a part has its epoch, and an owner rewrites the parts of earlier epochs before a commit | Safe, but each failover during a load repeats the load. Not built. |
| **A tombstone is a later version of the chunk** | "The greatest `end` wins" already holds in every path. Repair, moves and restores did not change. |

An older build would store a tombstone as a part without rows, and fail on the next commit of it. So it needs cluster version 2.

## The three races
| Race | Rule |
|---|---|
| A tombstone times out on a minority, the next owner commits the part, and the tombstone surfaces. | The candidates are on a majority a day earlier, so every owner knows of them. It renews one above its tombstone before it commits it. The same record is the part's age, which survives failovers. |
| A commit times out on a minority, its parts are deleted, and it surfaces. | An owner sweeps only while every replica is reconciled. |
| A rolled-back disk or a node's backup has a commit that the cluster has lost. | A tombstone leaves the file. The replica deletes it later, and renews the part instead if one of its own pages names it. |

If such a disk has the commit but had missed the parts, the commit's rows are unavailable until the load is repeated or withdrawn. That is a known issue.

## Checks
In 160 seeds of the simulated cluster, with 5,600 faults, owners wrote 25,000 tombstones and 2,500 renewals, and no commit lost a part. **That simulation did not detect the removal of the first rule or of the second, in 90 seeds each**: the window is one write wide. The directed tests of `tests/entries/test_part_deletion.py` fail without the first. The simulated stores have no files, so only directed tests cover the third.

Reading the backup for this found an older bug. It read a page after the report of the parts, so a commit in between could name parts that it lacked. It now cuts the page to the reported length.

## Cumulative downloads
A load now commits only its new rows, and its staged parts become garbage like any others.

| Option | Verdict |
|---|---|
| Cut parts at fixed times, so that downloads share them | The index would still have a run per download and part. Not built. |
| Trim when staging | A withdrawal before the commit would leave a hole. Not built. |
| **Trim at the commit, under its lock** | A value belongs to the first load that stored it. Withdrawing that load removes it, although a later download repeated it, and repeating the download brings it back. |

Corrections are not trimmed, since they assert each value against a write that may still surface.

104 weekly downloads of 20 hourly sensors, in one process, CPU time of two seeds run alternately. Earlier releases have no entries.

| | `540c16ed` | Now |
|---|---|---|
| All loads; the last | 82, 94 s; 2.1, 2.0 s | 9.9, 10.5 s; 0.20, 0.18 s |
| One sensor | 93, 85 ms | 14, 15 ms |
| Files | 13.2 MB | 0.5 MB, and 13.6 without the deletion |

A load still sends and stages its whole file, and leaves an 80-byte tombstone per part.

## 87,660 separate writes
Listing a rare sensor's loads took 6.4 s, and now 12 to 35 ms: the merged blocks know their commits. Half of the slowest write was full garbage collections, which a node does not start there. With a node's thresholds the benchmark gives 0.33 s after a failover instead of 1.1, and 0.75 s for the slowest write instead of 1.2. That is a better measurement, and no gain. Columns of ranks and ids would remove the rest.
