# Restores and identities

## Problem

A restore undoes installations, and the repeated commands can give them other addresses and later times.

- A cursor had a position per address. With two replacements repeated in the other order, the sensors swapped
  positions: one skipped seconds and the other repeated them. Before the repetition the cursor got status 400.
- A repeated `--abandon-backlog` made the new device's seconds `lost` in streams, before its start moved back.
- Found while testing: the stream of one link skipped to the repeated time of a sensor that had moved there.
- Redating cut off what the restored cluster had acknowledged to the old device.

## Cursors

| Option | Assessment |
|---|---|
| A checksum of the inventory, and 503 on a mismatch | Correct, but after a repetition in another order no cursor ever resumes. |
| A 32-bit hash of every sensor id | 5.3 more characters per sensor, by arithmetic, in every checkpoint. The documented size is under 2. |
| Positions in the order of the sorted ids | Fails if the cursor has seen one of two additions that are then swapped. |
| **One position per sensor, at its first installation. The last 1,000 added sensors are named; a checksum per link guards the others** | Chosen. |

Replacements then do not appear in a cursor at all. A position also has the number of the sensor's completed
installations. Deriving that from the second was the first idea, and is wrong: an old device can have stored
readings after its end, which only its owner knows. Asking the owners again at every resumption is right, but makes a
moved sensor wait for its former link.

## Provisional boundaries

A stream cannot take a row back, so it now waits wherever a pending redating can change one: before a provisional
start, and at the `lost` seconds in front of it. The second needs a field of the predecessor, `is_end_provisional`.
The stream's own inventory would not do, since the owner's can be newer, and the successor can be on another link.

Queries still show those seconds as `lost` at once. A cluster cannot tell a repeated command from a first one, and
after a first one the new device may be installed weeks later.

## Two devices in one second

Entry 170 chose which device gives way, and accepted that its readings were hidden. Not acknowledging the old device
would avoid the conflict, but the restored cluster does not know that it was replaced. A second series under a
generated id would reach every consumer of the link. Instead the cut moved from the stored series to the
concatenation of installations, and a query with `address` skips it. The fault checker again requires every
acknowledged sample, and accepts it from that query only where the series has a successor's sample.

In a run of seed 1, the old device had not yet been acknowledged the 51 readings that only this query returned, so
the checker passed without it. It now also requires every sample that a query or stream has returned. That showed a
remaining difference: 14 seconds between the original command and the new device's first sample were `no_reading`
before the restore, and the old device's readings after it. The original time is in no backup, so this stays.
