# The schedule of radio format 2

## Problem
Entry 110: format 1 collapses outside the conditions that it was tuned on. The new schedule must make a backlog cheaper than live data, and keep the gain on a good link.

## Rival designs, in closed form
`experiments/link_designs.py` models 300 sensors with 14-byte blocks on 250 B/s. Each cell has the bytes per second, the control bytes among them, and the reserved airtime.

| Design | 5% loss | 30% | 50% | 10%, 8 bytes of overhead |
|---|---|---|---|---|
| Format 1 when polled: one beacon a second, one copy | 96, 17, 40% | 135, 27, 72% | 198, 48, 139% | 158, 27, 69% |
| Rounds that repeat every block, with no feedback | 150, 0, 60% | 300, 0, 120% | 525, 0, 210% | 354, 0, 141% |
| Frames: one beacon, in copies, grants several seconds | 88, 9, 37% | 132, 25, 57% | 202, 52, 89% | 153, 22, 62% |
| Periodic slots, and frames for retries | 81, 2, 48% | 123, 15, 65% | 200, 50, 99% | 136, 5, 70% |

Slots send the fewest bytes, and frames reserve the least airtime. Neither wins everywhere, so both were built. They share one scheduler: `POLLED` is the third design, and `SLOTTED` the fourth. `MAX_RETRY_UTILIZATION = 0` runs frames alone, and entry 116 has that comparison.

## Decisions
- **Slots are implicit.** A sensor derives its slot from its address and one of eight widths in the beacon. Format 1 needed a command per sensor, exactly when the link had no room for commands.
- **Slots are at the end of the second**, and beacons at the start of even seconds. A sensor listens only then, which gives about 5% of receive time on `hardware`.
- **A beacon has 1 to 6 copies.** The copies and the frame length are chosen together. Choosing the frame first left no room for copies at high loss.
- **Grants are packed first-fit**, and both ends compute the same packing, so a grant carries no offset. Short answers fill the ends of seconds.
- **One frontier**, with blocks of 1, 2 or 4 periods in a backlog.

## What failed
Single runs of 2,400 s.

| Attempt | Result | Change |
|---|---|---|
| Grants of 17 to 21 bits, setups at once, increments of 2 bytes | `lossy` p99 age 169 s | Denser grants, setups from a token bucket, increments sized by the code length's deviation |
| A long beacon on the change to `POLLED` | It collided with the slots of sensors that had not heard it, and so hid itself | Beacons end before the old slots until nearly all sensors have heard the change |
| The timestamp offset locks on 3 of 4 packets | It locked on stale slots. With the row above, `earthquake` had a gain of 1.17 and a p99 age of 646 s | Voting over offsets. With the row above and feedback from increments: 1.35 and 303 s |
| A sensor keeps its block span | Blocks of 4 periods during an earthquake, while the model needed complete seconds | The span follows the model's state |
| A frame is replaced after empty slots | In a burst, the new beacon collided with the old frame's late slots | Silence is required before the beacon |
| A slot lease of 120 s | 2.6% of the bits of `outages` went into dead air | 40 to 120 s, by the link's size |
| Calling every sensor at a cold start | The peak lag on `hardware` rose from 37 to 50 s | A sensor that was never heard is absent on less evidence |
| Rate reviews during a backlog | They read the model at another time than the frontier | A sensor with a model is reviewed only while it is current |

## Wrong guesses
- Entry 110 proposed a failure bitmap. Grants of one to two bytes met the targets without one.
- The closed form ignores that a packet cannot cross a second. Below about 70 B/s that is the main loss.
