# Screening formulas

## Problem
31,000 computed sensors cost 27% more CPU, against a target of 20% ([468](468-cost-of-formulas.md)). `5d861fb` has no formulas, so the baseline is the same commit without them.

In a profile of five nodes with 10,000 sensors, the alarms of computed sensors were 661 of 6,139 samples, and the three streams' formulas about 200. Nearly all of the 661 computed, quantized and decoded rows that raised nothing.

## Change
Each series keeps a range of symbols per input, within which interval arithmetic shows that its rows are valid and clear of its limits. Blocks within it cost one compiled call each. The derivatives of `formulas/summaries.py` tell whether a range leaves a function's domain. A series with a rate of change, an active alarm, or a slow or entered input is computed as before.

## Results
`python -m benchmarks.fleet.load --fsk --nodes 5 --link-streams 12`, with and without `--formulas`. Both runs of a pair shared three cores, on a machine at a load of 30 to 65.

| Commit | Sensors, seed | Cores without, with | More | Nodes' own µs per reading | Median link's p99 age, s |
|---|---|---|---|---|---|
| `c7230d19`, no screen | 10,000, 5051 | 0.575, 0.621 | 8% | 36.2, 41.4 | 60.6, 61.5 |
| `7dbe7aa2` | 12,000, 5052 | 0.595, 0.796 | **34%** | 34.5, 45.7 | 57.8, **65.8** |
| `fff2bda0` | 12,000, 5054 | 0.653, 0.706 | 8% | 37.3, 42.8 | 57.7, 57.6 |

In the second pair, tests ran on the same cores, both clusters had a query of 7 s or more, and the one with formulas changed owners 57 times. I did not find what stalled them. In all three, every stored reading, streamed row and alarm was right, and the report ran to its end.

**These pairs do not show the screen's gain.** They differ by more than it can be worth, and my profile after the change was empty. At this size the 24 query consumers also weigh five times as much in the baseline, so only the full fleet can decide the target.

`journal/experiments/screen_cost.py` measures it alone, in one process and with the polls, on random walks. Over seeds 1 to 8, alternating, a formula's block took 86 to 117 µs without the screen and 70 to 117 µs with it, with the same number of events. The medians are 98 and 75 µs, or **24% less**, and two seeds were worse, by 2% and 18%. I had expected over 80% from the profile, and did not profile what remains.

## The query of 2,500 formulas with three inputs
It is unchanged, at 16 s for a day, or 74 ns per row. Decoding the replies, evaluating and aggregating take 26 ns per row in one thread. Evaluating each span by itself took 21 ns, but 40 to 47 ns with three threads, against 35 to 40. So the GIL is the limit. One Numba kernel from symbols to aggregates would lift it, but would be a second evaluator of formulas. Evaluating on the inputs' replicas needs a new request.

## Next
With 25,000 formulas on one node, any change of a rule or of the register takes 2.5 to 4.5 s of CPU, since every follower starts again and each link builds its own index of the rules.
