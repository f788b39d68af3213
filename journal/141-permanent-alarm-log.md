# A log that lasts as long as the readings

## Problem
The log was a ring of 2,048 events per link, and rule changes were only in the log file of whichever node took the request.

## Where the events go
Only the last was built.

| Option | Objection |
|---|---|
| More state records | Every replica holds them in memory and sends them at each failover. An event takes 164 bytes, so 100 a day are 60 MB per link after ten years, and a chattering sensor makes thousands a day. |
| Blocks of a reserved address | Repair, backup and expiry would come free, but the collector, streams and archive would all have to skip that address. |
| etcd | It loses data under disk rollbacks, and is limited to a few GB. |
| **Immutable files named by their digests, announced by a state record** | Needs its own small repair loop. |

A segment has 1,024 entries. With events of 300 sensors at random times it took 22 bytes per event, 131 bytes for its record, and 6 ms to decode. A page of the ring is overwritten only after its segment is on a majority and announced. A query that cannot get an announced segment fails.

## Where the rule changes go
They belong to the cluster, but only links have permanent storage. Writing the entry after the commit loses it in a crash, and keeping all in the configuration makes every later commit larger. So the entry joins a queue in the same commit, each link concerned copies it, and it leaves the queue once all links have passed it. Its id is a hash of its content, so copies and retries collapse. An import of 1,990 rules queues 62 kB. A full queue refuses further changes instead of dropping entries.

## Wrong guesses
- Actions first took numbers in the sequence that webhooks see. The fault checker requires that sequence to be consecutive, and a receiver may too. Each entry now counts the unsent ones before it.
- The first version left actions out of the ring's pages. The type checker found it, and no test had.

## Open
- A replica counts as recovered without its segments. It fetches them within 10 s, and a former replica deletes its files only after all present ones have them.
- An owner that continues from a rolled-back checkpoint still replaces the newest entries, as in [070](070-alarm-state.md).
