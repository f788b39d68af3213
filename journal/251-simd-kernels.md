# SIMD kernels in the predictor

## Problem
The workers of a saturated fleet take 14.9 µs per reading, and a whole node should take 7. **This change gains 4 to 17% of a collector's time, so that target is still missed.**

Shares of a collector's CPU time at `4dabe62`, from one sampled replay of recorded packets each:

| Work | `operating`, 600 to 2,400 s | Five generated links, 280 to 560 s | `hardware-irregular`, 0 to 1,800 s |
|---|---|---|---|
| Search kernel | 13% | 15% | 18% |
| Filter or smoother | 8% | 4% | 16% |
| Adaptive predictor | Under 1% | 3% | 5% |
| Factor fits and feature selection, about | 4% | 10% | 11% |
| Scheduler and rate controller, without the predictor, about | 35% | 36% | 23% |

The rest is learning, regressions and the receiver's Python code.

## Roofline
An estimate from operation counts, for `operating` at 3.5 GHz. A reading takes 9 search nodes, each a dependency chain of about 120 cycles, or 0.3 µs in all. The filter adds 0.1 µs, and learning and BLAKE2s 0.1 together. That is **0.5 µs per reading**, against 4.1 measured. Most of the difference is interpreted code.

## Change
LLVM vectorizes a loop with alias checks and a scalar remainder, which cost more than the arithmetic on rows of 4 to 32 values. `rokstad.vectors` gives kernels an explicit vector of eight float64. Each kernel by itself, in µs per block of 56 symbols, as the best of 30 timings with warm caches. The columns were timed at different times, on a machine whose speed varies:

| Kernel | Before | After | After, compiled for AVX2 instead of AVX-512 |
|---|---|---|---|
| Filter, rank 4 | 5.9 | 3.3 | 2.6 |
| Filter, rank 8 | 13.4 | 6.6 | 6.0 |
| Filter, rank 20 | 83 | 35 | 36 |
| Smoother, rank 8 | 86 | 19 | 17 |
| Smoother, rank 20 | 450 | 122 | 143 |
| Cholesky factorization and whitening of 100 features | 94 | 38 | 44 |

The filter takes eight seconds at once. Each mean depends on the previous one, so it iterates until the change is below 1% of the prior's deviation. The smoother's result is unchanged.

Not timed alone: the adaptive predictor and the regression assemble their designs in kernels, the search caches the ancestors of its current path, a fit computes only the eigenvectors above the noise, and `has_markers` is a kernel.

## Result
`python -m benchmarks.collector_cost`, in three alternating runs of `4511f1d` and `efc45db` on a 2-core machine:

| Workload | µs per reading before | After | Link bits before and after |
|---|---|---|---|
| `operating`, seed 7101, 600 to 1,800 s | 4.32, 4.42, 4.09 | 4.14, 4.09, 3.78 | 2.108, 2.105 |
| `hardware-irregular`, seed 7102, 0 to 1,500 s | 15.97, 14.77, 14.26 | 13.33, 12.74, 13.56 | 4.664, 4.642 |

Rounding differences change which blocks fail. The search nodes per reading went from 9.6 to 8.4 on `operating`, which explains a part of its gain, and from 29.3 to 31.4 on `hardware-irregular`. The same machine took 11.8 µs on `operating` during the profile, so compare figures only within a table.

## Tried and dropped
Starting no regression trial while the adaptive predictor is preferred gave 13.20 µs and 4.608 bits in one run of `hardware-irregular`, which is no measurable gain in time. It raised the code length of a field with short bursts to 1.66 bits, above its test's limit of 1.6.

## Not built
One kernel call per tick, with a link's state and coverage in arrays. The scheduler and the rate controller take an event per block and a third of the time, so their state must move into arrays with the receiver's to approach the roofline.
