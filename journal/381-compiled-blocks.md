# Compiling a block's path

## Problem

The interpreter took 5.8 of a collector's 7.8 µs per reading, and the kernels 0.9. The target was a
quarter. The prototype of the roofline study had reached 2.0 with one call per worker, but it had no
scheduler, no rate control and no retries.

The profile of 2,000 sensors on FSK links was flat: 313 Python calls per block, of which prediction,
search and learning were under a fifth. Rate reviews took 1.2 µs, the planning of frames 1.3, what a
block tells the scheduler and the rate controller 1.4, and records 0.5. So compiling the receiver
alone could not gain much, and state had to be shared with the Python that plans.

## Sharing state

| Option | Verdict |
|---|---|
| Arrays with numbered columns, as in the prototype | Python reads a cell in 100 ns and gets a NumPy scalar. The scheduler would have to be rewritten. Not built. |
| Numba's `jitclass` or `structref` | The first has no disk cache. Python reads a field of either through a kernel call. Not built. |
| **`ctypes` structs with their own Numba type** (`structs.py`) | Python reads a field in 35 ns, and calls a compiled method in 0.35 µs. Classes keep their methods, and each exists once. Chosen. |
| mypyc on 14 modules of the scheduler and the receiver, after all steps below | 4.42 µs against 4.49. As with Cython, the time is in objects and cache misses, not in bytecode. |

A kernel can call a method through Python. So fits, trials, BLAKE2s and rare transitions stay in
Python, in the middle of compiled code. We kept `hashlib`: its own time is 0.05 µs per reading, and
a second BLAKE2s would be a second copy of the tags' format.

The first structs were unions, whose buffer format Numba hashes faster. In Python 3.11, assigning
to a method of a union class leaves the type cache stale, and a test's patch crashed the process.

## One call per block, not per worker

Blocks of one link depend on each other, and a retry or a changed rate needs Python between two of
them. What larger calls could still remove is measured: Numba's dispatcher and `ctypes` take 0.16 µs
per reading for all calls, and the slot objects, their matching and the loop 0.23. That is 9% of what
is left. A call per block keeps a link's exception its own, with no state to resume.

A **routine** block is 83% of all. `routine.py` repeats the order of the general path's calls, which
is the one thing that exists twice. `test_routine.py` compares the two paths' beacons and records.

## Steps

Replays of 2,000 sensors on FSK links, seconds 450 to 900. In each row, both versions ran at once on
one CPU of a loaded machine, once, so only a row's ratio counts. All beacons were identical.

| Step | Commit | Before | After |
|---|---|---|---|
| Prediction and learning | `68f480a3` | Not paired; 0.8 less by the profile | |
| Rate reviews and costs (on two CPUs) | `25e2e5db` | 6.93 | 6.28 |
| Sensor table, load, statistics, anchors | `ddeec350` | 6.51 | 6.09 |
| And the routine path, without events | `b63a6155` | 6.96 | 5.90 |
| And compiled cells, and no scan before a request is ready | `42837c46` | 5.71 | 4.38 |
| Shaking detector, and shorter scans | `b660e57a` | 4.77 | 4.55 |
| And parsing, prediction and search in the routine kernel | `843a8fa7` | 4.71 | 4.14 |
| No scan of waiting sensors until a beacon is sent | `caff66e6` | 5.50 | 5.38 |

An earthquake's beacons diverged after 310 s of the first step. So did the old code's, once a
volatility was changed by one unit in the last place. They also differ after `42837c46`, which
notices a stale newest reading only at the sensor's next boundary.

We expected each Python call that we removed to save 1.2 µs, their average. They saved about 0.6:
the routine ones had been the warm ones.

## Earthquakes and cold starts

Whole simulations of 600 to 800 sensors, one run each, in which chaos moves the bits by about 1%.

| Change | CPU | Bits | |
|---|---|---|---|
| No new regression while the adaptive predictor is better | −13 to −21% | −1.5 to −2.7% | Waterloo's code length rose by 10% |
| The same, only once a factor model has converged, with the next row | −4 to −15% | −0.6 to −1.9% | Chosen |
| Only the needed rows of the neighbours' Gram matrix | 2.6 ms per selection, from 3.2 | Same | Chosen |
| 39 adaptive neighbours instead of 63 | −14% | +0.15% on the fleet's field | Brady's first 600 s cost 4% more, so 47 were chosen |
| Selections after 62% new rows, not 45% | −1 to −18% | −2.6 to +4.6% | |
| Fits after 60% new rows, not 35% | −3% of a young link, by the profile | +0.15% | 50% was tried in `1e07b154`, and reverted |
| Thorough searches of 50 nodes per symbol, not 130 | Within the noise | +0.3 to +0.6% | |

The message of `1e07b154` says that each of its changes saves a third. That is of the changed stage.

## Result

A collector takes **two thirds** of its CPU time at `5d861fb`, and 0.63 in an earthquake. The targets
were a quarter and a half. `docs/cost.md` has the table. In it, both versions replayed in turns of 10 s
on one CPU, since the machine's speed varied twofold. In the same runs before the last steps, the
earthquake took 32 µs at `3463b32`, so more than half of that gain is from earlier changes.

**The saturated cluster shows no gain in its steady window,** and 1.26 times over the whole run: see
`docs/cost.md`. Its field now waits only for each tick's answer, in both versions. Two things were
not traced. The new nodes idle for 7 to 44% of the time, and the field takes 13 µs per reading
instead of 8, so the ticks may wait for something. And the window is set by the stream's progress,
while each link runs at its own speed, so it mixes cold starts and the storm differently in each
version. A window of link seconds would be fairer. With 4,000 sensors on 3 nodes and no storm, the
workers took 7.0 µs in one profiled run, a third of it for blocks that were not routine.

## What stands in the way

A settled link of 300 sensors, in µs per reading, of 4.3 in that run:

| | |
|---|---|
| Kernels: search 0.55, filter 0.4, learning 0.2, others 0.2 | 1.35 |
| The 17% of blocks that are not routine, in the receiver and its events | 0.65 |
| Frames: requests 0.22, grants 0.16, beacons and acknowledgements 0.4 | 0.8 |
| Fits, trials, and coding one block in 16 to compare the modes | 0.35 |
| A routine block's Python: slot and match 0.25, tag and seed 0.17, record 0.2 | 0.6 |
| Reviews, and the rest of a tick | 0.5 |

The kernels and fits alone exceed the target of a quarter. A retry costs about 1 ms of Python,
spread over 100 functions. In order of the expected gain:

1. In a backlog, each frame derives the requests of all sensors and serves a tenth. That is 12% of an
   earthquake and 7% of a cold start. The queue would have to last from frame to frame.
2. A call per link and tick, with the slot matching: up to 9%.
3. Single precision in the smoother, which takes 10% of an earthquake.

The kernels take 57 to 62 s to compile instead of 31, so a cold cache is now filled by four
processes, in 32 s. Loading them still takes 0.5 s.
