# Two predictors, chosen per sensor

## Problem
The factor model of [entry 005](005-predictor.md) assumes a few shared drivers and white noise. On a fibre-optic array it took 3.33 bits per reading, where a regression on neighbours takes about 2.3. On both bridges it was no better than the self-contained coder, and on fields from physical equations it lost up to 1.2 bits. `benchmarks/code_length.py` measures this without a radio.

## Families
Bits per reading, from a prototype on about 30 sensors of each workload. The three columns of a row use a scale model that was fitted with hindsight, so compare them only with each other.

| Workload | Factors | Regression | Both, weighted by their variances |
|---|---|---|---|
| `brady-das-earthquake` | 3.37 | 2.37 | 2.37 |
| `waterloo-bridge-strain` | 1.88 | 0.62 | 0.75 |
| `moving-loads` | 2.96 | 1.75 | 1.87 |
| `beam` | 1.44 | 1.64 | 1.42 |
| `irregular` | 1.44 | 1.69 | 1.42 |

We expected to need both at once. Mixing gains at most 0.03 bit for the CPU time of both, so each sensor uses one, and tries the other now and then.

We did not build a joint sparse autoregression with exact inference. It would reach the offline reference, but has thousands of unknowns per block; we estimate 1 ms per reading.

## One factorization per block
A neighbour is known for only the first part of a block. Sorted by that length, the known features are a prefix at every second, so one Cholesky factor gives the regression of all 56 seconds. A lost packet changes only the order.

## The scale
Each term by itself, on top of a constant and two averages of the sensor's own squared errors:

| Added term | Waterloo | Ponca | `moving-loads` | Brady |
|---|---|---|---|---|
| None | 0.700 | 1.837 | 1.908 | 2.381 |
| Residuals of all sensors in that second | 0.692 | 1.834 | 1.907 | 2.379 |
| Residuals of the best-correlated sensors | 0.680 | 1.821 | 1.861 | 2.374 |
| The last squared error | 0.679 | 1.821 | 1.883 | 2.379 |
| The squared predicted change | 0.665 | 1.809 | 1.866 | 2.380 |
| Mean square of the whitened features | 0.664 | 1.806 | 1.831 | 2.372 |
| The same, weighted by relevance | 0.654 | 1.799 | 1.810 | 2.372 |
| All terms tried | 0.618 | 1.764 | 1.751 | 2.367 |

The neighbours' residuals lost to their whitened readings, which the factorization yields anyway.

## Features
Greedy selection of (sensor, lag) pairs stops at a chi-squared statistic of 8. Thresholds of 4 and 12, 20 own lags, longer leads and three times as many selections each changed at most 0.03 bit. Shrinking the orthogonalized coefficients cost up to 0.5.

A limit of 60 features seemed ample on every development field. The held-out `basin-waves` then missed its reference by 65%, and 144 features saved 0.38 bit on sampled sensors. That field now counts as used in development, and `lattice` replaces it. A factor model of rank 52 did not help it. The other held-out fields were measured before and after this change, and decided nothing.

Raising the factor model's state from 20 to 48 took `beam` from 1.46 to 1.28 bits, and from 7 to 13 µs per reading.

## Forgetting
Sampled sensors. The last column is 740 to 1,300 s after the sensors of `turbulence` were permuted; its steady cost is 3.86.

| Rule | Brady | Ponca | After the change |
|---|---|---|---|
| A fixed memory of 1,200 rows | 2.371 | 1.693 | 5.65 |
| A memory that follows its gradient | 2.374 | 1.695 | 5.39 |
| Forget when a small correction explains one update's errors | 2.363 | 1.958 | 4.02 |
| Restart when that happens twice in a row (chosen) | 2.378 | 1.721 | 3.89 |

On the bridge, one truck made the third rule forget all earlier trucks. Centers that follow each sensor's level did not help after steps, and cost 0.02 bit on Brady.

## Trials
Starting a regression takes 3 to 6 ms. At first a cold start of `operating` made 106 selections in an hour and added a third to the predictor's CPU time, for no bit. Trials now wait for 56 rows, and are rarer on cheap blocks: 18 selections.

That starved small groups. With short bursts the factor model kept restarting, never reached 56 rows, and took its sensors back at each restart: 3.44 bits instead of under 1.6. Small groups now start as many trials as one of 75 sensors, and a factor model that keeps restarting for 10 minutes loses both privileges. No regression is put on trial while the cost is rising.
