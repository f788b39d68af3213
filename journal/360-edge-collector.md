# Takeover, handback and upload

## Problem
[301](301-backhaul-outage.md) decided to run the collector at the dam during an outage. It left open who transmits, and how the readings reach the cluster. The results are in [docs/edge.md](../docs/benchmarks.md#edge-collector).

## Decisions
| Question | Decision | Rejected, and why |
|---|---|---|
| Who sends beacons | The gateway chooses, and starts a new session at each switch. | A lease between edge and owner: they cannot talk when it matters. The gateway has the only transmitter. |
| The edge's epoch | The last owner's | Its own: that could lock out an owner that never heard of it. |
| The predictor | Fitted at takeover, from recent blocks that the owner pushes | A second collector in standby: it would cost as much as collecting. |
| When to hand back | After the dam's upload | At once: beacons would queue behind the upload, and the owner would request the same seconds by radio. |
| A dead edge | The owner collects what the sensors hold, but declares nothing `lost`. | Also waiting with the requests: a destroyed disk would then lose what the sensors still had. |
| The spool | SQLite, in chunks: crossings, live readings, backlog, unknown devices | The nodes' store: it has no order of upload. |
| The error allowance | The lower of the two balances | |
| The upload's window | Follows the queueing delay | A configured rate: nobody knows a satellite's. |

## What failed
- **A reused epoch disabled the collector's check for stale rates**, and packets collided. The edge now asks for the versions itself.
- **A running collector was not told of uploads**, so it never acknowledged those seconds.
- **A delayed batch of ticks started a collector with old grants** (seed 128 of the cluster simulation). A takeover now needs the edge's present token.
- **Drift during the outage raised no alarm.** The upload ended before the worker looked, and a departure that had ended was no finding. Uploaded ranges are now replayed.
- **Over a satellite, nothing was collected.** We had assumed that an owner that answers also works, but with a round trip of 0.9 s its beacons came too late to be sent. Late beacons now cause a takeover.
- **The window collapsed at 400 kbit/s**, and the upload took 2.1 times the transfer time. With a delay target that grows with the round trip, it takes 1.1 times.
- **Live readings starved during that upload**: their p99 delay was 57 s, and 38 s after a first fix. It is 14 s since the links take turns.
- **A restore lost readings.** The owner skipped a device that the restored register lacked, reported the chunk as saved, and the edge deleted the only copy. An independent test on real processes found it. The edge now keeps such devices' records.
- **A refused edge kept its link** from a healthy owner for 53 s. It is 11 s now.
- **Twelve dams' full days were stored after 8 minutes at most, but not streamed after 19.** Nodes and consumers were idle. I suspected reads from compacted segments, and then the pauses of the thread pools. A trace of the poller showed that each batch waited 0.12 s for an owner that had already caught up: the flag that skips this wait was an alias of a set that had just been emptied. One stream then had 0.46 million rows per second instead of 9. With that fixed, all was streamed after 360 s, at `658dd2d8`.

## Open
- Behind a backhaul slower than 0.85 s, a link stays with the edge, so it gets no acknowledgements and no rate changes.
- A restarted gateway without a time reference waits for the nodes. It could instead collect, and report the uncertainty.
