# Overload with standing grants

## Problem
The scheduler of entry 260 was good on a healthy link and worse than its predecessor on a late one. `narrow` had a p99 age of 570 s instead of 189, and both seeds of the fault run collapsed: a link of 100 sensors fell behind for 6,000 s at 59% of its budget.

## Method
A timeline of bytes by purpose, grants, lag and lease found each cause. Variants then ran on the cases of `tests/collector/test_overload.py` with four seeds, and on two to five seeds of the stress scenarios, from seed 11. A change also shifts the random losses: ages near capacity vary by 30% between seeds, and gains by 0.5%. Smaller differences below are not evidence.

## Causes and repairs
| Cause | Repair | Effect |
|---|---|---|
| A long backlog ran beside the lease. Standing messages continue from a symbol that the backlog withholds, so they were wasted, and the backlog got almost no airtime | No lease unless the frontier is current. The frontier is where the gapless series end | The collapse is gone |
| Sensors that returned from an absence sent live blocks as frontier, and then took 60% for their backlog | All blocks of a sensor that is behind go last, until the others are half a block late | The others' p99 age: 593 to 57 s |
| The lease resumed as soon as one frame had room, and lapsed again | It resumes a block length after the last overflow, and lapses at a queue of 2 s instead of 5 | Brady: 65 to 59 s. Counting from the lapse instead was worse on three FSK scenarios |
| Spans were chosen by how many equal packets fit a second. A byte more halved that, so neighbours had different spans | A smooth estimate of the idle rest | A 600 s outage on 80 B/s: 705 to 470 s. The predecessor took 505 |
| Commands had 8% of the airtime while no lease could use them | 2%, and no reviews while congested. Admissions keep 8% | With 2% for admissions too, acknowledgements at 440 sensors took 450 s instead of 210 |
| After 295 of 300 sensors lost power, their retries took the airtime of the other five | Sensors that have missed no slot go first during a run of empty slots | Largest age: 165 to 82 s, with the next row |
| After a 20 s burst, all 300 sensors were called before any block | Six consecutive answers restore all of them. One answer was too few for the case above | With one answer, `hardware-bursts`: 95 to 84 s |
| Bursts made many sensors look like two colliding devices, and their identity checks took about 4% of the bytes | A sensor's own loss counts only the slots between other sensors' answers | It also finds copies of a flash file that collide only in part |
| Blocks of a 20 B/s link were requested for ever after the flash had overwritten them | A series report closes them | It catches up |
| In a backlog of hours, a sensor beyond its share got 5% of the airtime, ran thousands of seconds ahead, and moved the model's window. All others then sent messages | A block beyond the frontier waits for its turn. We found this on seed 4101, one of the final seeds | Without it, the backlog drained at 0.9 to 2.2 times real time for long stretches, instead of 2.6. A 6-hour outage: at least 4.96 hours to 3.8. `narrow`, on seeds 4101 to 4112: 9 on time to 12. We first guessed that such sensors fell behind, and nearly shipped a rule for that |

## Blocks that reach the present: removed
Entry 260's best rule let a delayed block end at the present instead of on the grid. Such blocks lose their stagger and fail more often, and their grants take about 26 bits instead of 16.

| Case | With it | Without |
|---|---|---|
| 100 sensors on 60 B/s after an outage: bits, mean age | 3.07, 136 s | 2.81, 90 s |
| `hardware` with a spike every 17 s, only at a load of 0.85 to 1: p99 age | 174 s | 84 s |
| 440 sensors: gain, settled age | 1.95, 62 to 72 s | 1.85, 82 s |

We restricted it by length, packet size and load, and it still fed itself: retries raised the load that enabled it. What 440 sensors needed was only to reach the lease once. **One round of double blocks on the grid** does that, whenever a lag above a quarter of a block does not drain. In runs of one hour, it settled at 65 s, against 76 with the old rule and 79 with neither. The lease may also start at an estimated load of 1.1 instead of 1, which put 4 of 4 seeds on time instead of 2. The last version with the old rule is `1728a67`.

## What did not help
- Packing short answers last did not shorten a backlog measurably. It stays, since it cannot cost airtime.
- Pricing standing cells by the reserved share: Brady 65 to 63 s, for 0.3% of its gain.
- Halving a span that does not fit: `narrow` 321 to 588 s.
- A longer queue before the lease lapses: `hardware-irregular` 62 to 69 s at 6 s, and 79 s at 14.

## Bits: the constants are at their optimum
Mean gains of seeds 11 and 12:

| Change | `hardware-operating` | `operating` | `irregular` |
|---|---|---|---|
| None | 1.972 | 2.545 | 2.099 |
| `RETRY_BITS` 50; 30 | 1.964; 1.972 | 2.558; 2.545 | 2.111; 2.094 |
| `DEMAND_SPREAD` 0.5 | 1.974 | 2.558 | 2.099 |
| `MIN_RATE_ROWS` 160 | 1.970 | 2.545 | 2.106 |
| `COMMAND_BITS` 90 | 1.969 | 2.540 | 2.095 |
| Beacons every 12 s instead of 8 | 1.972 | 2.549 | 2.110 |
| Four times the thorough search | 1.972 | 2.554 | 2.096 |
| `BIAS_GAIN` 0.02 | 1.972 | 2.545 | 2.107 |

None reaches the targets of 2.0, 2.62 and 2.2. On `hardware-operating`, a block's packet overhead and tag are over half of its 21 bytes, so blocks of 58 s instead of 56 would gain about 2%, by arithmetic. The block length is in every provisioning file, which must stay valid. The cold start costs another 1.7% of two hours.

Commands first kept an unchanged cell, to save two bytes. They now state it, as the design requires.

## Still open
Of the 68 most expensive of 300 random combinations (`link_sweep --first-seed 701 --random 300 --max-sensors 300`, at `2fd1815`), all delivered correctly. 57 had at least 100 B/s, and only 27 of those had every property; 23 missed the use of the airtime. The others did not run.
