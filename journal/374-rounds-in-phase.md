# Rounds in phase with the grid, deeper searches, and the earthquake

Figures are from the FSK radio, in one process, as means of 3 to 12 seeds from 74001. "Before" is `841555a1`. `docs/benchmarks.md` has the results on new seeds. An earthquake's recovery has a standard deviation of about 55 s between seeds, so differences below 30 s mean little.

## Airtime before
Percent of the recovery, on one seed. The cold start is its first 1,300 s.

| Item | Outage, 1,886 s | `storm`, 3,252 s | Earthquake, 562 s | Cold start of 436 |
|---|---|---|---|---|
| Code length | 46.2 | 38.1 | 39.6 | 25.3 |
| Margins and increments | 11.9 | 11.8 | 8.9 | 6.3 |
| Self-contained excess, discarded syndromes | 2.3 | 1.5 | 6.6 | 1.4 |
| Overhead and tags | 16.5 | 17.1 | 17.0 | 39.6 |
| Beacons and unheard grants | 11.4 | 16.1 | 11.3 | 13.8 |
| Lost | 4.6 | 8.1 | 3.6 | 4.0 |
| Unused and idle | 3.6 | 3.5 | 7.7 | 7.2 |
| Envelopes, reports, trailers | 3.4 | 3.5 | 5.3 | 2.5 |

The guess that the cold start and the earthquake share a cause was wrong. The cold start's model is usable after 70 s, and its backlog was gone by second 360. The return to the grid then took short blocks, and left a lag of 17 s that single grants drain at 1 to 3%.

## What gained
| Change | Case | Before | After |
|---|---|---|---|
| Rounds shift the ends by a whole number of block lengths. That replaces the double blocks and the steady lag. | Cold start | 1,060 s | 730 s |
| No rates during rounds, later reports, and trailers only where the next block is too far | The same | 730 s | 520 s |
| A lease starts only without a queue; 96 rows of context in a young regime | The same, worst of 12 | 1,020 s | 540 s |
| That queue may be 1.2 s instead of 0.5 s | 440 sensors: gain; settled p99 age | 1.93; 59 to 61 s | 1.97; 56 s |
| Ranges predicted from the position | Bits per grant; outage | 27.5; 1,892 s | 23.8; 1,865 s |
| Up to 2¹⁸ nodes for a long block, with 0.12 bits of margin per symbol instead of 0.16 | Outage; `storm` | 1,865 s; 3,313 s | 1,791 s; 3,147 s |
| Drifting sensors no longer choose their group's predictor | `storm` | 3,147 s | 3,074 s |
| Reports after 1.35 rounds; a frame's blocks in order | `storm` | 3,074 s | 3,008 s |
| A budget of 400 nodes per reading instead of 120, and 0.09 bits (300 and 0.1 were chosen) | `storm` | 3,008 s | 2,939 s |
| Messages cut to fit a second, with rounds 1.4 instead of 1.8 times as long | Earthquake | 639 s | 602 s |
| All of them | 55% loss: bytes over those of a wide link | 1.06 | 1.01 |

Entry 370 found no gain from 12 times the search nodes. `MAX_NODES` had capped that trial at its old value.

**The price is CPU time and memory.** With a budget of 120, a backlog took 15 µs per reading instead of 8.8. A whole run of `storm` takes 48 s without deep searches, 63 s with that budget and 70 s with 400. The radio bounds that at three times the sampling rate. A full search also makes 65 MB of a worker's workspace resident. Blocks of up to 60 readings are searched as before.

## The earthquake
Seconds of airtime from the onset, for six seeds: code 310, overhead and tags 95, beacons 45, margins 39, envelopes 37, self-contained excess 34, unused 31, lost 29, unheard 29, discarded 23, idle 23, increments 20. Each second saved is worth 1.6 s of recovery, so the target needs 75 of them, and no item offers more than 20.

The scenario changes the field's shape at the onset. For the next 300 s of readings, a strain sensor's code is 2.3 bits instead of 1.5, and its margin 1.0 instead of 0.5. Longer blocks save packets, but the model learns only from complete seconds, and the two cancel.

| Trial | Recovery |
|---|---|
| Rounds of 2.5 times the usual length, larger packets, and a lag gain of 4 | 687 s against 638; 695 against 629 |
| All blocks end 20 s after the shaking | 785 s against 638 |
| The same, once the end of a disturbance is tested in every window | 602 s against 596 |
| Frames of 8 s with a second copy | 623 s against 629 |
| A fifth of the caution, and smaller increments | 650 s against 629 |
| Messages sized from the neighbours' seconds, by itself | 674 s against 638, since it made syndromes look cheap during shaking |
| The same with a penalty while syndromes fail, and errors that restart with the regime (kept) | Fragments fall from 1.0 to 0.05 per block of the shaking, and larger packets waste as much in packing |

The second row explains why entry 373 lost with cut blocks. The model compared only its newest 14 complete seconds, so it never saw the shaking when 140 became complete at once, and kept fitting it. That fault is fixed. The cut itself then gained nothing, and was removed.

What is left: profiles that move bits toward a block's start, or an increment for the seconds at which a search stalled. With 0.5 to 0.7 bits of slack per symbol, 18% of the adaptive predictor's syndromes still fail, and 5% of the fitted model's.

## Other trials
| Trial | Result |
|---|---|
| Frames of 8 s with copies, in an outage | 2,054 s against 1,870. Retries wait longer, so `/latest` forces shorter rounds. |
| Rates during the rounds of a cold start | 840 s against 730. A young model's cells are too large, and leave the lease no room for retries. |
| Keeping the lease while only lost blocks wait | `hardware-bursts` 85 s against 73, `hardware-irregular` 69 against 62 |
| No reports for sensors that have just missed a slot | Reverted: those reports are what finds the few powered sensors of a dead link. |

## Not improved
- **436 sensors in 240 s.** Polling takes 97 to 100% of the airtime until the model has matured, at about second 350. The first blocks and the young model add about 75 s, which takes two or three skipped rounds.
- **A whole link's restart** has a p99 age of 106 s against 109. Each sensor spends a cell and an admission, 36 s in all. A header inside the syndrome's packet would save 9 of those 30 bytes.
- **`hardware-bursts`** has a median of 75.5 s on the seeds from 9301, against 75, and of 79 s on those from 9601.
- **`hardware-operating`** has no backlog, so nothing here changes its gain.
- **`storm`** is held by the gateway's duty cycle, which allows 1.55 copies of a beacon. Four bits less per grant would save about 2% of the airtime.

## Tests
`test_overload.py` compared a narrow and a wide link under different bursts, since the radio draws them from the generator that the traffic also uses. The ratio of their bytes varied from 0.83 to 1.17 by seed. With the same bursts for both it is 0.97 to 1.05, and the limits are unchanged.
