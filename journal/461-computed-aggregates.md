# Aggregates of computed sensors

## Problem
Aggregates must be those of the computed values. A linear formula of one sensor maps its input's tiers. The first version (`663b8672`) scanned every other formula, and ten years took 8 to 21 s.

## The limit
A scan cannot be faster than a raw query of its inputs, about 25 ns for each reading: 8 s for one sensor's ten years. The archive's page has four sensors' hour, so a lone sensor decodes four times its readings. The scan was already at that limit, and only reading less could help.

## Options
| Option | Verdict |
|---|---|
| Store computed series or their tiers | Each redating would rewrite years on five replicas. Not built. |
| Sums of squares in the tiers | Exact means of quadratics only, and a new format. Not built. |
| **Intervals of the partial derivatives, per cell of a tier** | Their signs give the corners that bound the extremes. Their widths times the mean deviation bound the error of a mean from means. |

Cells that can hold an extreme are scanned, so extremes and counts stay exact. A nonlinear mean may err by 1% of the error bound. At 0.1%, a weir whose reading flickers by one step would always be scanned.

## Results
On a quiet machine, three alternating runs, with a seed that was not tuned on:

| 1,000 points of | Raw | Linear | Quadratic, scan | Quadratic | Three inputs, scan | Three inputs |
|---|---|---|---|---|---|---|
| A year | 13 to 15 ms | 14 to 18 ms | 0.8 to 1.2 s | 16 to 20 ms | 1.9 to 2.4 s | 1.2 to 1.4 s |
| Ten years | 25 to 30 ms | 26 to 31 ms | 8.4 to 9.3 s | 53 to 82 ms | 16 to 21 s | 2.7 to 3.2 s |

The linear sensor took 0.84 to 1.23 times the raw one's time through the client, and 1.00 to 1.32 over HTTP, against a target of 2. `5d861fb` and `841555a1` have no formulas.

## Wrong guesses
These figures are from a loaded machine, for three inputs over ten years.

- **Pruning always helps.** The first data were strain gauges that cross their whole range every hour. Every hour was a candidate, and the 5-minute tier cut the scan into so many spans that it took 130 s instead of 29. Runs of up to an hour between candidates are now scanned too.
- **Fewer readings cost less.** On slow signals 8% of the hours remained, and still took 12 s. Each array operation on 3,600 values releases the GIL, which five threads then pass around. Evaluating a scan's spans together gave 5.0 s.
- Hourly cells leave 33% of the hours at a step of 9 h, and 4% at 4 days, for each extreme. Cells of 5 minutes leave 4.5% and 0.5% of the readings: 2.8 s.

## What stands in the way
- With several inputs, half of the time is now the 3 million cells of the 5-minute tier, and the rest about 3,000 spans. Reading that tier only for candidate hours needs an owner that reads many short spans in one pass: `read_page` runs a query for each. A second round, with the extremes that the first has found, would halve the spans.
- A step under 4 hours, or inputs that leave nothing to skip, is a scan on the answering node: 16 s for a day of 2,500 formulas with three inputs. Its threads share one GIL, so it uses under two cores. Evaluating on the inputs' replicas would divide it by their number.
- Several slow radio inputs are scanned second by second.
