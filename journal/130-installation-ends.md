# The end of an installation

## Problem
Release 0.1.0 treated `valid_until` as a filter. Five faults followed: a past `--at` hid acknowledged readings; a device replaced before its first contact lost its backlog with no gap; the seconds before a new device's first sample had no rows; a stream passed the old device's backlog after ten times `max_age`; and a replacement repeated after a restore cut off the running device's acknowledged readings.

The inventory is chosen by Paxos among all nodes, and readings by a quorum of one link. No transaction spans both, so any check of one against the other has a race.

## No edit hides a reading
| Option | Assessment |
|---|---|
| Check `--at` against the stored readings | Races with an owner that has not yet seen the change, and does nothing for the readings that 0.1.0 has already hidden. |
| Write a fence to the link's log, then change the inventory | If the second step fails, a sensor that the inventory calls installed is silently no longer collected. |
| Retire, wait for the owner, then add the successor | An interrupted command leaves the sensor retired. |
| **`valid_until` bounds collection only. Delivery shows all that is stored, and the successor begins after it** | Chosen. It has no race, and uncovers what 0.1.0 hid. |

The check stays as well, without a read barrier, because a past `--at` is almost always a mistake or a request for a flag. One case remains: if an owner misses the change for longer than it takes to provision the new device, both store the same seconds, and a sensor has one row per second. The old device's is shown.

The owner, not the stream, now says when an installation is complete, using the inventory of its own epoch. The node's current configuration would not do, since it can be ahead of the running collector.

## Giving up a backlog
The obvious way is a `LostRange`. It is wrong: acknowledgements are cumulative and pass over lost ranges, so a device that came back would be told that its readings were saved. `is_abandoned` is a field of the inventory instead, and delivery derives `lost` from it, only from a vouched summary. The same derivation gives `no_reading` before a new device's first sample, so a year between retirement and reinstallation stores nothing.

Rows still end at a sensor's newest reading. Extending them to `valid_until` was considered, and would add a row for every second between a device's death and its retirement to each export. `/gaps` and the alarm report that range.

## After a restore
The repeated command does not know the original time. Asking for `--at` in the runbook leaves the default wrong. Merging two installations second by second would complicate every stream position. So a start for which no time was given is provisional: a device cannot have sampled before its key existed, and an earlier first sample proves the repetition. The owner then moves the boundary back, but not before the predecessors' stored readings.

Cursors used to clamp the successor's position to `valid_from`, which would have skipped the recovered seconds. The owner clamps now.

## Also found
`start=latest` skipped the old installation even if the replacement lay in the future. It is now resolved from the last installation backward.
