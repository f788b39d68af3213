# Cold starts, loss, weak sensors and the earthquake's recovery

Figures are from the FSK radio, in one process, as medians of three to six seeds from 72001. An earthquake's recovery varies by about 50 s between runs of nearly equal code, so smaller differences mean little. `docs/benchmarks.md` has the results on new seeds.

## What gained
| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| The fleet's cold start, 280 sensors: p99 age | A round of double blocks began just as the lag would have drained. | Only after a lag that has lasted, on a link that is 80% full | 92 s; `5d861fb` 79 | 75 s |
| The same: bits in 1,020 s | Since streams, each first limit was confirmed by a report. | The next block confirms it. | 4.47 | 4.27 |
| `hardware-bursts`: p99 age | The same double blocks | The same | 104 s | 80 to 90 s |
| 436 sensors: late readings in 18 minutes | Polling takes 99% of the airtime, so a lag below a block length stayed. | Rounds from half that lag | 27% | 20 to 24% |
| 30% loss: multiple of real time | Beacons were counted per reading, and the lasting cost began at 0. | Per block; from the usual cost; a least speed of 1.45 | 1.09 | 1.39, with `/latest` at 178 s |
| Weak sensors' `/latest`, p99 | They passed for absent, were then called once a minute, and spent their share on rate reports. | Their runs of misses are learned in two answers and shared by the link. Rate reports back off. | 640 s; 1,500 with bursts | 340 s; 570 |
| Earthquake | Short blocks for a young model; reports of newest readings | Long blocks, and rounds 1.5 times as long | 714 s | 687, then 652 s |

Two liveness faults turned up. A packet as long as a sensor's whole duty credit never found the bucket full, and a falsely weak sensor got no airtime on a polled link.

## The earthquake's airtime
By the end of the block, in seconds after the onset, on one seed before the last change. Beacons and envelopes are not included.

| End | Airtime, s | Mean length | Code length, bits per reading | Payload | On air |
|---|---|---|---|---|---|
| 0 to 80 | 115 | 63 | 5.8 | 9.1 | 13.9 |
| 80 to 160 | 178 | 64 | 7.5 | 7.6 | 11.3 |
| 160 to 320 | 119 | 63 | 2.4 | 3.6 | 6.6 |
| 320 to 800 | 223 | 131 | 1.5 | 2.3 | 3.7 |

19 s go to standing syndromes that are discarded, since the lease outlasts the onset by 16 s. After the shaking, the payload exceeds the code length by 0.8 to 1.1 bits, against 0.3 in an outage: the forecasts of a block's code length err by 20 to 40 bits instead of 9, while the group alternates between its predictors. That excess is about 43 s of airtime, or 100 s of recovery, and is the largest item left. It needs better forecasts, not other margins.

## What did not
| Trial | Result |
|---|---|
| Cutting all blocks at the detected end of the shaking | 870 to 900 s against 715: no block passes the cut until all have reached it, so the model learns nothing meanwhile |
| Sizing messages by the kind's mean during shaking | 768 s against 728 |
| Packets up to 1.9 times as large | 778 s against 655 |
| Twice the share of failed syndromes, or a quarter of the caution | No change |
| Frames of 8 s in a backlog | 891 s against 859 at 5% loss, no change at 10 or 30% |
| Counting the duty cycle's idle time per block, as 370 proposed | The same speed, with `/latest` at 193 s against 178 |
| A lease during a lag of up to 22 s, 436 sensors | 58% late against 27% |
| Rates during congestion, in 15% of the airtime | 34% late: commands cost at once, and pay only with a lease |
| Reports after 1.1 rounds | `irregular`'s `/latest` 122 s against 123, and 3% slower recoveries |
| Letting a share of the sensors, in proportion to the lag, skip one boundary | 440 sensors on time after 1,050 s against 1,290, with equally many late readings and a p99 age of 112 s against 74 in seconds 420 to 600 |
| The oldest value first, among weak sensors | No change |

## Why 436 sensors need over 240 s
Until second 240 they have 84 s of self-contained readings, 46 s of syndromes, three packets each for 96 s, and 28 s of commands: 285 s with loss and beacons. These are estimates. Then the return from rounds to the grid leaves a lag of 12 to 15 s, which polling drains at 1 to 3%, and no lease starts before that. No rate is chosen while blocks wait, so the commands only begin then. A fix has to shorten both steps: each alone gained nothing.

On equal seeds, 440 sensors have a settled p99 age of 61 s before and after these changes, and `storm` recovers from an outage in 3,205 s before and 3,306 s after, with its envelopes.

## The fleet's late links
Links of 280 sensors of the fleet's field have a p99 age of 56 s in seconds 420 to 600 without the storm, and 59 to 63 s with it, as at `5d861fb`. The storm covers a sixth of the dams, so its larger links account for about 25. Increments rise while it grows, and one takes longer than the 4 s that a block of 56 s leaves; idle airtime does not shorten that round trip. We compared single links only, and did not match the fleet's late links against its storm. Its largest ages, of 114 to 122 s, would fit the double blocks above.

## Grants
A backlog's grant takes 25 to 28 bits: 4.5 for the profile, 5.6 for the size, 6.7 for the range, 3.8 for the position, 2.6 for the second and 3 for the terms. At 20 bits, an outage would recover about 3% sooner, and a link with 30% loss could afford second copies. That changes the format, and was not built.
