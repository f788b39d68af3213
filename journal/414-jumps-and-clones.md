# Several jumps of a clock, and clones

## Jumps
[423](423-uncertain-time.md) closed only the longest gap of an outage. The samples that a second jump had pushed ahead fell on earlier seconds, and were dropped. A jump of about 1 s leaves no gap, so beside a long one it misdated `ok` readings.

- **The flash already records every gap.** Where a span's shift would move samples onto earlier ones, they are now stamped without their gaps until they fit. Their error follows from the span's interval and the actual shift, so any choice of gaps is safe.
- **A placed jump is never exact.** Its interval has 2 s more, for a jump that left no gap. So one jump now makes its outage `uncertain` by 2 or 4 s, where it was `ok`. No clock shows whether a second one happened.

| 500 new seeds of bad days | Exact | Uncertain | Dropped | Most in a seed | Seeds outside the bound |
|---|---|---|---|---|---|
| One jump per outage, `841555a1` | 916,275 | 280,991 | 694 | 6 | 0 |
| Now | 849,729 | 347,635 | 596 | 6 | 0 |
| Several, `841555a1` | 895,708 | 287,413 | 12,516 | 309 | 1 |
| Now | 849,232 | 347,951 | 777 | 6 | 0 |

The seeds are 5,000 to 5,499 of `run_bad_day`, whose jumps now begin at 1 s instead of 3. A sample is still dropped where a jump puts two in one second.

| Option | Why not |
|---|---|
| Four gaps in the clock mark | The fifth jump has the same fault, and the C sensor has 80 bytes of RAM left. |
| A run record for each gap | A process that often stalls would fill the run journal. For that reason, the least gap that is closed doubles after every 32. |
| Place no jump | Shorter, but a jump of a day would make its outage uncertain by a day. |

My first version kept every sample. After 100 jumps that was 100 more than there were seconds, so the flash ended ahead of link time, and the sensor exited. No burst now passes link time.

## Clones
Clones of a running machine shared their stream, since the nonce was drawn at the boot. But a machine is stopped for the copy, and the timeline sees that: as a contradicted anchor, or as a gap. It then mixes the next time reply, which each clone gets for itself, into the nonce, and opens a stream. That costs one restart report after a step of link time, or a stall of 5 s. Clones that both run on without a pause remain a limit.

## Uncertain time in other interfaces
- An alarm records the greatest error of the seconds that it names. Its message states it, so email, the dashboard and the report need no change. The report also counts the uncertain readings.
- An Arrow aggregate without the two new columns fails if it has an uncertain reading. Counting those as `lost` or `undecoded` would contradict the statistics beside them, and always sending the columns would stop every released client.
