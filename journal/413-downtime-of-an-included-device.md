# The downtime of an included device

## Problem
A stream begins at the end of its parent, so a device stores its downtime as seconds without a sample. An inclusion followed the new branch from the series' end, and so showed the former device's undelivered seconds as `no_reading` ([431](431-independent-check-of-devices-time-and-extremes.md)). A first flash that returned after a substitute had the same effect.

## Decision
**Without `--start`, an inclusion begins at the first reading that the device has stored since its restart. Earlier seconds are `lost`.** The blocks already record that, so the owner reads them for the command. If it has none yet, the inclusion begins at the present link time, and the readings before that are reported as excluded.

A second device was collected oldest first, so with a full flash that reading would have arrived after three hours. It is now collected from the series' end until its first reading, and then as before. Its downtime takes one packet per 448 s.

| Option | Why not |
|---|---|
| The downtime in the stream's header | The right record, but more bytes in every restart report, and a change of the radio format and the C sensor. |
| Store a second device's downtime as `LostRange` | After the inclusion, the ordinary path collects the rest, in any order. |
| All seconds without a sample are `lost` until the inclusion | Nine of ten seconds of a slow sensor, and a flag in every reader. |
| Refuse until the reading has arrived | No limit is evaluated meanwhile. |

## Left
Only the restart before the series' end is examined. A copy that is restored within one radio outage continues the branch, and no party has a record of the samples that it replaced. That is a limit in `docs/flash.md`.
