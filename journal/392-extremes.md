# Stored envelopes, and `/extremes`

## Problem
An envelope is needed for minutes, between an earthquake and the arrival of its readings. It must
survive a failover, and must not make every later claim and comparison of summaries larger.

## How long an envelope is kept
The sizes are counted, not measured.

| Option | Why not |
|---|---|
| The newest one per sensor, like `NewestReading` | An aftershock's envelope would replace the main shock's. |
| The newest eight, for good | 77 kB per link after one event, against 15 kB of rates. The sensor tables are encoded again at each merge, and sent whenever a rate differs. |
| Each replica drops those that its blocks cover | A replica can have a block that no majority has, and the owner would resend the envelope for ever. |
| One time per link, before which all are obsolete | A sensor that the earthquake destroyed never sends its readings. It would hold the time back, or lose the only record of its last minutes. |
| **That time, with a set of exempt streams** | Chosen. The owner writes it when it halves the streams that have envelopes, so a recovery writes about eight. |

## The query
The minimum and maximum of the readings are an ordinary aggregate query with one interval, so flags,
valid ranges, device changes and tiers need no second implementation. One further call asks the owners
for the envelopes and for two samples.

- **The level is a sample, not a mean.** A mean of the last minute would have less noise, but that
  minute is exactly what has not arrived, and an hourly sensor has no sample in it.
- **The baseline precedes the period.** With the first sample inside it, an hourly sensor would show no
  change across ten minutes of shaking.
- **Shorter envelopes are used first,** and one that adds no second is skipped. Otherwise the envelope of
  a whole day's outage would widen the answer for its last five minutes.
- The first version judged lateness by the answering node's clock. A replay, whose link time is in the
  past, then had no complete row. The owner now reports the age by link time.

On three nodes of a busy machine, with 50 minutes of readings and three envelopes per sensor, the
client gets one sensor in 37 to 68 ms, and 5,000 in 0.65 to 0.90 s (four calls each). That is not tuned.
