# Collecting a backlog in rounds

## Problem

Entry 302 found that a 1 h outage took 4,811 s to recover on the FSK radio, that a quarter of the airtime went to newest readings, and that those stopped on `storm`. Its limit is 0.37 times the outage, and the target 0.5.

## Decision

A backlog is collected in rounds of one block per sensor, whose packet carries the newest reading as a trailer. The block length follows the throughput, so that a round takes a little under twice `max_age`. `docs/scheduler.md` has the rules, and `docs/protocol.md` the radio format (5). They replace the four fixed block lengths, their shortening after failures, and the early discard of syndromes.

## Steps

Recovery from a 1 h outage on `operating`, in one process, on seeds from 70001. The noise is about 40 s. Each row includes those above it.

Step | Seconds
---|---
Before | 4,730
Trailers, a continuous block length, filled seconds, deferred increments; reports at 114 s | 2,396
Reports only at 130 s, so that a lost packet's retry comes first | 2,131
No fixed wait of 4 s before a search | 2,024
128 profiles, and blocks that shrink near the present | 1,978
The packets of each second chosen as a subset sum | 1,870
The round's duration controlled by the measured ages | 1,800

The new profiles have a tail of the form A·d/(d+w) at distance d from the block's end. On recorded entropies, they lower a long block's mean penalty against an exact allocation from 5.4 to 2.8 bits.

## Airtime, in percent

`experiments/backlog_airtime.py` attributes every cell, as entry 302 does. The overhead includes the guards.

Item | Before | After, seed 9101
---|---|---
Code length | 28.0 | 47.2
Syndrome margin | 6.7 | 10.6
Increments | 2.0 | 1.7
Discarded syndromes | 1.1 | 0.7
Self-contained excess | 1.2 | 1.5
Tags | 5.6 | 5.8
Packet overhead | 10.6 | 11.1
Beacons | 6.8 | 6.8
Reports | 24.8 | 0.2
Trailers | | 1.2
Lost packets | 3.1 | 4.4
Unheard grants | 3.0 | 5.1
Granted, unused | 1.2 | 1.8
Idle and other | 5.9 | 1.9

Blocks average 306 readings, and the link carries 3.0 times the sampling rate.

## Rejected options

Option | Result
---|---
No filling | 2,108 s against 1,978
Waiting 0, 8 or 16 s for a predecessor | 2,197, 2,139 and 2,132 s; we wait 10
12 times the search nodes | No change
Frames of 6 or 8 s | 2,214 and 2,242 s against 2,131; no change once the rest was in place
Two copies of each beacon | 1,928 to 1,957 s: the gateway's duty cycle runs out
Standing grants for backlogs | Not built. A single grant costs about 26 bits, and unheard ones 5% of the airtime. Fixed cells would lose the filling and the exact sizes, so we estimate a net gain of 3 to 4% at most.

## Wrong guesses

- **Rounds that always meet the age limit** shorten the blocks of an overloaded link until it collapses: 700 sensors fell from 0.87 to 0.58 times the sampling rate. So rounds get longer after a quarter of an hour without progress. That link now carries 0.91 to 0.97, with newest readings of 175 to 223 s instead of 382 s.
- **Lengthening rounds at once** in an overload raised the newest readings' age on `irregular` to 217 s.
- **Fixing the second of the return to the grid** made the last step take 300 s.
- Sensors skipped a round when a grant that did not fit was left out of the lag.

## Results

`docs/benchmarks.md` has the table, from seeds 9101 on. Outages of 1, 6 and 24 h take 0.503, 0.497 and 0.499 times their length. No gain fell by over 0.4% on equal seeds.

- `storm` misses its target, at 0.85. With 10% loss, the gateway's duty cycle allows too few beacon copies.
- At 30% loss, that limit leaves 22% of the airtime in unheard grants. The old scheduler advanced at 1.27 times real time there, with `/latest` 1,400 s old. The new one is slower, with current values. Over 3,600 s after a 1,200 s outage, on one seed:

`MIN_SWEEP_SPEED` | Multiple of real time | p99 age of `/latest`
---|---|---
1.15, as in the table of benchmarks | 0.95 | 146 s
1.3 (chosen) | 1.09 | 156 s
1.4 | 1.21 | 159 s
1.7 | 1.32 | 238 s

1.3 leaves the recovery of `irregular` unchanged, and raises the newest readings of `narrow` from 119 to 122 s. The idle time that the duty cycle forces is counted per reading, although it is per grant; correcting that would be better than a higher constant.
