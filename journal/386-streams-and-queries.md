# Streams and short queries at a third of their cost

## Problem
Streams took 13 of a node's 42 µs per reading ([385](385-node-cpu.md)), and a node refused more than 128. A query took four serial round trips.

## Streams
We expected the encoding to dominate. It was 0.9 µs. A fleet stream made up to five batches a second, each with a cursor of 60,000 positions
and a look-up of every waiting sensor, and owners planned every link again for each commit and stream.

| Change | µs per reading in the profiles, before and after |
|---|---|
| One reply per owner and one batch per second: an owner waits 0.12 s for its other links, and a stream up to 0.5 s for its other owners. Only the 100 listed sensors are looked up. | Checkpoints: 3.25 to 0.63 |
| A poll names the version that it has seen, streams that keep up share one plan, and a wait is planned again only after a record that can end it | Plans: 4.1 to 0.6 |
| The Python client gets the blocks, and builds the rows itself | Rows and encoding: 2.1 to 0.5. The client pays instead, and loads one kernel. |
| Consumers at one cursor share a stream | Nothing in the fleet, where they rarely share a node |

The waits add up to 0.12 s to the age of a wide stream's usual reading, and up to 0.6 s if an owner has nothing. The old interval between polls added up to 0.2 s.

**Sharing by cursor, not by subscription.** Owners that push would need state per consumer, and its recovery after a failover. A cursor already
determines the rows that follow it, so equal cursors can share them, and a consumer that falls behind opens its own from its last one.
Each Arrow batch has all its dictionaries, so that it can follow those of another stream. A node keeps one batch per consumer, as before.

STREAMS

## Queries
| Round trip | Now |
|---|---|
| The configuration's barrier | The query runs meanwhile. Its response is withheld, and it starts again if the barrier finds a change. |
| The extent | For one installation and up to a day, the reply also has the rows |
| The owner's barrier | Unchanged |
| The read | Only for longer results |

QUERIES

## The raw export
A link's 18 million rows as Arrow took 1.81 s of the node's CPU time against 1.74 at `5d861fb`; as CSV 1.93 against 1.94, and as Parquet 1.63 against 1.50
(medians of five, alternating, at a load of 35). The profiles differ mainly in the reply's encoding, which lets the client do without a kernel.
`_scale_symbols` now skips its search for special symbols. EXPORT
