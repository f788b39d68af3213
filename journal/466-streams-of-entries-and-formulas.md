# Streams of entered and computed sensors

## Problem
A stream must equal a query of the same revision, resume on any node, and never go back in time. Entries can be written at any past time, and a computed row needs inputs from several owners.

## Entries
A link's entries have their own revision, the number of its commits. The cursor keeps one per link. The owner answers a poll with all ranges that were written since that revision, appends too, and the consumer announces the part before its position. The rest comes as rows. An append must be in the list, because it is a backdated change for a formula that holds the entry over later radio rows.

The first plan put each backdated entry into the register, as a `Correction`. That would grow the configuration with every weekly reading, and could not be atomic with the commit.

A checkpoint's revision is the register's plus the sum of its links' entry revisions. A maximum of timestamps would give two states one number. The sum can fall when a formula ceases to read a link.

## Where a formula is computed
| Option | Why not, or why |
|---|---|
| The owner of the first input, as first planned | A computed sensor has no address there. It would enter the slot schedule, or need a second kind of id in cursors, alarms and feeds. |
| The owner of the sensor's own link, which serves polls from a cache | One computation for all consumers. But it needs a mirror of the inputs' coverage, a second path through queries for catching up, 17 bytes per row between nodes, and its failover would delay the stream too. |
| **The consumer's node, from polls of the inputs** | Chosen. A poll already knows every rule of seals, gaps and installations. The inputs ride in the same request, so a computed row is in the batch of its last input. Each distinct stream computes for itself. |

Only the computed sensor's position is in the cursor. Each series has its own position in each input, and holds the blocks packed. Shared buffers per input were the first design: a dead gauge would have pinned the barometer's buffer at its last reading, or made every resumption read the barometer from there. Now series at different positions take turns in the poll, and an input pauses a bounded time ahead of its series.

A computed sensor that is added to a stream that began at `latest` begins at its newest row. "Read in full", the rule for a new radio sensor, would replay ten years of 30,000 calibrations to every live consumer.

## Checks
`tests/entries/test_streams.py` writes, corrects, withdraws and redates at random while blocks arrive out of order, and compares the stream, with each announced range queried again, to a final query. It passed 300 seeds. Its first version failed in 10 of 150: a new formula can read an input that is undecoded in seconds that the old one has delivered. The query says so, and the consumer must ask again; the documents state that.

`journal/experiments/computed_faults.py` adds 21 computed sensors with a limit to the fault run, and such a consumer of those and of the random entries. Two runs, with seeds 3 and 4, had 15 kinds of faults between them, among them power loss, rollbacks and a restore. The consumer's 77,260 and 113,207 rows equalled the final queries, and the 159 and 91 occurrences agreed with one pass over the rows. The first attempt found that the client raised `IndexError` for a range whose entries were all withdrawn.

## Speed
Three nodes, 200 hourly sensors of three years, through the Python client, one run on a loaded machine:

| | Stream | Query |
|---|---|---|
| 5.3 million entries | 4.3 s | 1.1 s |
| As many rows computed from two entered sensors | 2.9 s | 2.1 s |
| From `add_reading` to its row and its computed row | 0.02 to 0.05 s | |

In one process, ten days of a radio sensor stream in 0.36 s, its calibration in 0.55 s, and a difference of two links in 0.70 s. A stream of 30,000 computed sensors takes 0.75 s to open and holds 37 MB. [468](468-cost-of-formulas.md) has the fleet.

## Loads and MQTT
A load after a sensor's position is delivered row by row. The MQTT feed first did that too, at 5,600 messages a second, which would have been 13 hours for 263 million values. It now moves its position past written entries that are over four days old, and announces them as one range.
