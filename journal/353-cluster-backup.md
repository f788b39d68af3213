# One backup for the cluster

## Problem
A backup per node stored each reading five times, missed a link that moved between two nodes' backups, and needed a file system that
it could modify. A restore had to copy a node's ten years before the node could start.

## Decision
The backup is one more replica, which the administrator's command keeps. It has a digest per period, asks a recovered majority for the periods that
differ, and copies segments with the pieces and checks of repair ([352](352-repair-by-files.md)).

| Question | Chosen | Not chosen |
|---|---|---|
| Who moves the bytes? | The command | The nodes would be faster with many network cards. But each would need the bucket's credentials, and a directory would have to be shared. |
| The unsealed hour and late backfill | The command seals them into segments | Objects of blocks would be a second format, a second path in the restore, and unreadable for other tools. |
| Short segments | Copied once, and replaced by the segment of ten days | Keeping them would mean 52 million objects after ten years. The cost is each reading twice, until `--keep` deletes the first. |
| Uploads | One conditional PUT per file, from memory | A multipart upload of the library cannot be conditional, and a bucket can require that. |
| The list of segments | An object per period, named by its inputs | One list per snapshot is up to 12 GB with dense gaps. With these names, an interrupted run finds its completed periods again. |
| Consistency | Each request has a hash of the replica set and the addresses. A refusal makes the link begin again, from the digests. | Stopping moves for a backup of 30 hours |
| The library | obstore, which has conditional PUT | `pyarrow.fs` needs no new dependency, but has no conditional PUT. A directory uses our own synced writes. |

## The restore
The nodes start with their metadata, the newest hour, and a state record with all the seconds that the backup has. No progress is stored.
The owner subtracts its durable summary from that record, so what is pending is known after any failover, and to a repeated command.

While anything is pending, the link counts as having no read quorum. That state already meant "the summary may lack acknowledged records", so
seals, expiry, the alarm log and streams do the right thing without a new case. Only queries and edges' uploads ask the finer question, whether the summary is
complete from their first second on. The collector gets the pending seconds as covered: otherwise it would ask the sensors, and declare them lost.

| Option | Why not |
|---|---|
| A temporary retention horizon | It hides the history silently, and is irreversible. |
| Sending the newest day to running nodes too | The collector would have to wait for it, and an owner that answers no ticks resigns. |
| Sending to every replica | Five times the command's traffic. |
| Sending to any replica | An owner that lacks durable blocks for 8 s resigns. |

## Results
`benchmarks.history.backup`, with three real nodes on one disk, SeaweedFS and a load average of 30 to 60. All answers and files were checked.

| Measure, 3.3 GB unless stated | Result |
|---|---|
| First backup, to a directory; to SeaweedFS | 15 s; 32 and 39 s, and 52 s for 4.4 GB on another VM |
| The next one | 3.5 to 4.6 s, and 0.1 MB |
| Verification | 2.9 to 5.1 s |
| From the start of the restore until the newest hour is served | 10 to 15 s, and once 32 |
| History, three replicas, from a store that is limited to 123 MB/s | 71 and 74 MB/s, with six and with two periods at a time: **60%, and the aim was 80%** |
| The same with 13 gaps per sensor and day, 1.6 GB | 27 MB/s |
| History, one replica, from a store that reads 1,350 MB/s from its page cache | 265 MB/s, with the command 85% busy; 273 from a directory with uvloop |
| The same with three replicas on the one disk, in the first version | 50 MB/s at a load average of 60. On the other VM it had not ended after about 60 s. |

The time includes the last period's copy to the replicas, during which the store is idle. Why the rest is missing was not established.
One Python process is the limit for a fast store. The links are independent, so several commands could each take a part of them.

## Wrong guesses
The owner first compared its replicas after each period, while the others were still copying it. A disputed period is compared as Python lists, and its
lost ranges are written back as records, which with dense gaps took all three nodes to 100%. The command now waits until the replicas have a period.

A command once printed its error and exited with another status. The likely cause is a thread of the library's asynchronous calls that needs the GIL
during the interpreter's exit; it was not reproduced. The blocking calls are used since, and the times above are from before.

Empty periods all have the digest 0, and a cache by digest made them one period. The restore then sent one period per timeout.

## What remains
- The per-node commands stay, with their 880 lines. The released docs promise them, the upgrade needs them for stopped nodes, and the restore of
  earlier backups is the same merge. Only their timer is gone.
- With dense gaps, drift surveillance reads the returning history on the owner's event loop, and takes the time that the copy needs.
- A restore adds nothing to a cluster that has other data.
- A restore to other hosts cannot continue its backup, since it has another `cluster_id`.
- No bucket at Amazon was tried. SeaweedFS retains versions, and the test checks that no object has two.
