# A poll costs what has changed

## Problem
`LinkSource.plan_poll` was 15% of a saturated node at 600,000 sensors ([314](314-separate-machines.md)). I expected its loop over the waiting sensors to be the cause. That takes 40 µs per link. The causes were these:

1. Every repair, and every state record of the collector, cleared the cache of waits. The next poll then planned a span for each of up to 300 waiting sensors, at about 15 µs each. A site's return causes repairs all the time.
2. A block that ended at a gap set `has_more`, so the consumer polled all the owner's links again, only to learn of the gap.
3. The known version was per owner. One changed link of 250 made all of them be planned and their waits be sent.

## Change
A wait records its cause: the missing second, the series start and the horizon. After a change without records, the next poll checks each cause with one bisection, and drops only those that no longer hold (`delivery/waits.py`). A gap that follows a poll's rows is reported with them. The version is per link, and an unchanged link has an empty answer.

## Measurement
`journal/experiments/poll_cost.py`: 100 links of 300 sensors, five blocks per link and second, and a fleet stream that polls five times a second. The figure is the owner's CPU time per link and second, with `note_records` and the reply's encoding. Seeds 1 to 3 alternated on a loaded machine. The script needs `ServedLink` where it is now, so it does not run on `5d861fb`.

| | `841555a1`, µs | `04d26fbd`, µs | Polls |
|---|---|---|---|
| Current | 56, 64, 96 | 121, 41, 38 | 101 in both |
| Every sensor waits in a backlog | 677, 665, 1,155 | 107, 122, 117 | 202, then 101 |
| The same, with a repair each second | 4,198, 6,467, 6,451 | 374, 377, 314 | 202, then 101 |

The last row's gain is that of the first cause, and the halved polls that of the second. The third was not measured by itself. What remains under repair is the scan of the summary, which has no list of what a merge has changed.

## Also
Two finds from the same runs: a change of any link's owner woke the alarm worker of every link, and resolving a link's rules took 7.2 ms for 300 sensors. Workers now wake for a new configuration only, and the rules are resolved once per scope, in 1.2 ms.
