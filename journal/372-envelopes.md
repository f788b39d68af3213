# Envelopes, and detecting the end of shaking

## Problem
An earthquake's extremes were known 268 s after the shaking, and its offsets after 132 s, because they arrived with the backlog. A round of 300 envelopes takes 30 to 35 s with its beacons and retries. So the target of 60 s leaves about 25 s to learn that the shaking has ended, while the newest decoded block is over a minute old.

## The format, against the design in 311
| Change | Reason |
|---|---|
| No count of sensors per grant | A grant takes about a byte without one. A count would save a second per round, and needs one start for all. |
| The range ends at the cell by default. | It is fresher, and costs one bit. |
| The report has a 6-bit *roughness* of its last 10 s. | The range of 8 s of the final shaking is 2.9, and that of the ordinary field about 2.2 (estimates). Second differences separate them by over 10 half-octaves on a quiet sensor. |
| Values that are no indices are included, by a sort key. | Otherwise a huge excursion would pass for an incomplete envelope. |

## Detecting the end
| Option | Result |
|---|---|
| Rounds back to back until the blocks show the end | Not built: all the airtime for three minutes |
| Residuals of the newest values under the model | Not built: needs many sensors at one second, and fails on coherent shaking |
| One probe every 2 s, to the eight sensors with the greatest excess of roughness (chosen) | 4% of the airtime during the shaking. The round starts about 15 s after its end. |

The round is not aborted if the shaking resumes, since the first shock's extremes are due as well. On slow radios frames are capped at 4 s during shaking: with 16 s, the end took 40 s to detect.

## False triggers
Each costs a round, which is 0.7% of two hours' bits and makes a full link late. We had four kinds.

| Cause | Seen as | Remedy |
|---|---|---|
| The first block set the usual roughness, and it fell faster than it rose | Two rounds in 20 minutes of `irregular` | The greatest of three blocks, then steps of +0.5 and −0.25. None in 6 h of each field, offline. |
| The indicators came from the first rough blocks only | A false end in the middle of the shaking | Late blocks rank them too. |
| A storm reached 5 half-octaves | 3 of 10 storm links of the fleet | 8, unless the link has just begun to fall behind or has shaken |
| A backlog's probes compared the present with a calm past | Up to 3,600 envelopes in one recovery of `storm` | The same |

## A new owner
The detector first lived only in the owner's memory, and the failover test covered only a round after an outage. The [independent check](431-independent-check-of-devices-time-and-extremes.md) then saw extremes after 303 s with a killed owner. A new owner learned the usual roughness from its first three blocks. If those shook, it saw neither the shaking nor its end.

The owner now replicates the usual roughness (a byte per sensor), the indicators and the end of its last round. It writes when one of the last two changes, or when a sensor's roughness has moved by 3. An edge collector gets the same record. Learning from the predictor's history was the other option, but that is the newest history, which may shake too.

Seconds from the end of shaking in `[500, 620)` until all 80 sensors are covered, in one run each:

| Failover at | None | 300 | 440 | 480 | 505 | 530 | 555 | 580 | 610 | 625 | 640 | 650 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 54 | 54 | 334 | 338 | 312 | 402 | 328 | 336 | 324 | 347 | 338 | 380 |
| Replicated | 54 | 40 | 52 | 54 | 50 | 56 | 52 | 80 | 60 | 71 | 88 | 72 |

## Limits
- Shaking that fades into the ordinary field has no detectable end. With an amplitude that fell to 0.15, one run started its round just before the nominal end, and its extremes took 143 s.
- A sensor scans its whole range between the beacon and its cell. For 72 hours that is a megabyte of flash, which a microcontroller may not read in 50 ms. Extremes per sector would solve that.
- An envelope whose `last` is an error code between a valid minimum and maximum is dropped.

## The price
The round and the probes take about 39 s of airtime. A link with a load of 0.6 needs 2.5 times as long to regain that, so the earthquake's recovery rose from 600 to about 700 s, and that of an outage by about 45 s. [373](373-scheduler-regressions.md) has what was won back.
