# The stored block's key

This is a paper design: nothing here is built or measured, and sizes are counted from the fields. It fixes what digests, the edge's spool, rollup tiers and batched writes may assume, before device streams exist. [311](311-radio-format-5.md) has the radio's side.

## Problem
A `Block` is keyed by `(link, address, second)`. The device is in the tag but not in the key, so two devices can write one key with different values, and union replication then keeps either. About 2,000 lines guess afterwards which device took a sample ([305](305-design-review.md), section A).

## Decision
**The key is `(link, stream_id, second)`, and one key has one value, whoever decodes it.** A stream is a run of consecutive seconds that one device stamped in one boot, under one installation, with one bound on its time error. The device alone computes the id:

```
stream_id = 2⁶² + the first 62 bits of BLAKE2s(parent_id ‖ installation_id ‖ nonce:u32 ‖ start:i64 ‖ time_error:u8)
```

| Field | Meaning |
|---|---|
| `parent_id` | The previous stream of this flash; 0 for a new flash |
| `installation_id` | 64 random bits from the register command, which also enter the sensor's key; 0 for an installation that a release created, whose key stays |
| `nonce` | Drawn when the stream opens |
| `start` | The end of the parent in this flash, or the first sample. Downtime belongs to the child, as `no_reading`. |
| `time_error` | 0 for within 1 s, `k` for within 2ᵏ s, and 31 for unknown |

The hash is not keyed, so the id survives a key rotation. The tags, which are keyed, cover it.

- **A `Stream` record** holds those fields, the id, the address and the error bound. It replaces `SeriesStart`, and is on a majority no later than the stream's first block. It merges by union.
- **A stream opens when samples are stamped,** not at the boot. Samples without link time stay in local ticks, so a device that restarts a thousand times in an outage opens one stream for each change of its time error, and no more. A stamped second never changes.
- **A fork is a fact.** Two children of one parent, or a child that starts before its parent's stored end, come from a copied or restored flash. Both branches are stored, and `duplicate_device` is raised. No hardware mark, write mark or comparison of values is needed.
- **Uncertain time needs no record of its own.** No block can be verified without its stream's id, which contains the error. So no reading is shown as exact while a separate record is on its way.
- **The address is only a radio slot.** `RateRecord` stays keyed by it. `Block`, `LostRange`, `NewestReading` and `Envelope` are keyed by stream.
- **Existing data.** Each address is the *legacy stream* whose id is that address, below 4,096, with the boundaries that the release had computed, frozen. No Parquet file or log entry is rewritten. The first new stream of an upgraded flash has the flash's `series_id` as its parent, which the rate record binds to the legacy stream.
- **A reassigned flash** opens a stream under the new installation. Its backlog keeps the old streams' ids and error bound, also if it arrives over another link. So a move's assignment names both links, and a device that returns from calibration cannot supply its substitute's seconds.

## What `series` does with it
A sensor's series is a list of `(link, stream_id, start, end)`, computed from the register's `Assignment(sensor_id, installation_id, from_second)` entries and the `Stream` records. It follows the chain of children from an installation's first stream. Which child continues a series is itself recorded, once, by the owner and before a row of it is delivered, as is a `Seal` at an installation's end. The other branch of a fork, a second root, and seconds past a seal are outside the view until an operator's command.

## What other formats may assume now
| Format | Rule |
|---|---|
| All new ones | The field is a sparse int64. It is never an index, and never a radio slot. |
| Digests | They cover which `(stream_id, second)` a replica holds. Values need no digest, since a key has one value. |
| The edge's spool | It holds ordinary records, with `Stream` records first. An edge needs no agreement with the cluster to name a stream. |
| Segments and tiers | Rows are grouped by stream. A restart of a device splits one bucket's row in two, and the query adds them. |
| Loaded values | They are sparse entries with revisions, not streams, because they can be corrected. |

## Options
| Option | Why not |
|---|---|
| `(installation_id, second)` | A copied flash has the same installation, so the merge stays. |
| A chain of boots under one stream id, which the owner extends while there is no fork | Fewer ids. But an edge and the cluster, or two owners across a rollback, can extend one tip with different children, and one key then has two values. |
| A small stream number per link, assigned by the owner | The same conflict, and an edge cannot assign one. |
| A random id at each boot, as in 305 | Nothing binds its parent, start or time error to the tags, and a brown-out loop opens a stream per boot. |
| A sequence number in place of the second | Grants, prediction and queries all need the second. |

## Cost, and what to measure first
A sensor that restarts monthly has 120 streams after ten years, so a node with 15,000 sensors has 1.8 million. They must live in sorted arrays (about 70 MB), be repaired by period like blocks, and stay out of claims: an owner needs only each address's newest streams. A daily restart makes that 30 times more, so load them by period.

A clone of a running machine, with its RAM, keeps the stream's id until either restarts. That limit stays.
