# Radio format 5

This is a paper design, and its sizes are counted from the fields. [420](420-device-streams.md) and [421](421-admission-watermark.md) say how its streams were built instead. Format 5 takes every radio change of release 0.3.0, so that 60,000 sensors are updated once. It has three parts. The backlog's part is built first, and [the protocol page](../docs/reference/protocol.md) specifies what exists.

| Part | Problem | On air |
|---|---|---|
| Backlogs | Newest readings take a quarter of a recovery's airtime ([302](302-backlog-airtime.md)). | A trailer under the block's tag, and finer bit allocations |
| Streams and time | Device and time error are guessed ([310](310-stored-block-key.md)). | The stream's id in every tag, a stream report, and a time error in the beacon |
| Envelopes | Extremes are known 329 s after an earthquake. | A grant for a run of sensors, and a report |

## Streams
**Tags.** `TAG(purpose, m, n) = MAC(sensor_key, purpose, stream_id:u64 ‖ m, n)`, with the device's newest stream. That id commits to all its ancestors, so a block may span a restart: the collector splits it at the recorded starts. An ordinary block gains no bit.

**The stream report** replaces the series and identity reports, the origin, the introduction's `series_id` and the `boot_id`:

| Field | Coding | Typical bits |
|---|---|---|
| Tag | Of `"stream/5"`, under the newest stream, which the collector computes from the fields | 32 |
| `nonce` | `u(32)` | 32 |
| `T − start` | `g(6)` | 7 to 29 |
| `time_error` | `g(0)` | 1 |
| Parent | `0` for none, or `1` and the low 12 bits of its id | 13 |
| `T − oldest_second` | Only if it was granted, as `symbol` | 0 or 23 |

That is 11 to 14 bytes. The 12 bits only select among the address's recorded streams; the tag proves the choice, and each one tried counts as a wrong candidate. If no recorded stream fits, the collector grants the *full* report, which has the parent's whole id and the `installation_id`, and then the reports of older streams by a second that they cover. The flash's run journal holds them.

**A restart costs one packet and no command.** The first standing cell of a new stream carries its report instead of a block, as an alert does today. Blocks follow at once, with the stored rate. If the report is lost, the next block fails, and a failed *message*, which needs no prediction, makes the collector ask for the report. So an edge collector, which may send no command, collects from restarted sensors. For 300 sensors on FSK, reports take 300 × 22 bytes, or 26 s.

**Admission** now only gates acknowledgements. It is its own announcement, an address and a 32-bit token over the stream's id and the session, which an owner sends once the `Stream` record is on a majority: 6 bytes per restart. A failover still renews all admissions with one announcement. Of two devices at one address, one is displaced from the standing cell as today, but its streams are collected by grants that name 4 bits of the id.

## Time
A sync beacon gains `time_error` as `g(0)`: 1 bit while link time is verified. It enters `context(T)`, and a change of it begins a new session, so a sensor that missed the change refuses beacons instead of stamping with the wrong error. A sensor adds its own error, which is the disagreement between its anchors, and opens a stream when the sum's class changes. Classes double, so 30 days at 20 ppm open six streams.

## Envelopes
**The grant** has a range `[start, end)` as for span 0, of up to 72 hours, and a count, as a call has: one grant of about 8 bytes polls a second's worth of consecutive sensors. The collector cuts the range at an installation's end. A bit adds bounds `low` and `high` as two `symbol`s, outside which samples are only counted.

| Field of the report | Coding | Typical bits |
|---|---|---|
| Tag | Of `"envelope/5"`, over the range, the bounds and the three symbols | 32 |
| Status | `unary(3)`: complete; has seconds that are overwritten or outside the bounds; has no sample | 1 |
| `end − 1 − ` the last sample's second | `g(0)` | 1 |
| `last` | `symbol` | 14 to 20 |
| `max − last`, `last − min` | `g(5)` each | 12 to 28 |

That is 8 to 11 bytes, and 21 with the overhead and the guard. One round of 300 sensors takes 25 s, and about 30 s with its beacons and 5% loss. The target of 60 s leaves 30 s to detect the end of the shaking and to repeat a round. Envelopes merge, so a round during the shaking is not wasted, but only the last one counts for the target.

**Error codes.** A sensor does not know its valid range. If an extreme is outside it, such as −7999, the collector stores no envelope, and asks that sensor again with bounds. An edit of the range then needs no command, and healthy sensors pay nothing.

## Options
| Option | Why not |
|---|---|
| Repeat the stream report until it is confirmed | An edge would have to confirm, which is a second kind of admission. |
| Admit before any block, as format 4 does | A power cut at a dam that is cut off would stop collection. |
| A record of time error beside the blocks | Its loss would show uncertain readings as exact, or hold back every block. |
| The valid range in the rate | 16 more bytes of state, and a command for each edit |
| Minimum and maximum in the trailer | Measured in 302: 453 s against 154 |
| Accepting format 4 beside 5 | Its tags name no stream, so all the guessing would stay. Sensors keep 72 hours in flash, which bounds how long one link's update may take. |

## Open
The report's place in a standing cell of under 11 bytes, which quiet sensors have: it then needs a grant, after one failed block.
