# Alarms and drift in batches

## Problem
Drift and alarms took 4 to 4.5 µs per reading in the nodes of the real-time fleet, although their benchmarks showed 0.8 together. A node sleeps between short bursts. The first NumPy call after that costs 50 to 100 µs instead of 5, so the cost follows the number of distinct calls and wakeups, not the readings. With a limit rule, each link had a whole step per second: 15 condition sources, two scans of its sensors and three of its chunks.

## Decisions
- **A commit is only screened** (`alarms/screening.py`). One compiled call per block gives its least and greatest symbol. A block wakes its link only if it leaves the normal range, or if its sensor has an active alarm, or if it is late and its sensor has boundaries. A test checks that no other block causes an event.
- **All links step together,** every 30 s for alarms and every 10 s for drift. Timeouts, shelves, persistence times and moves give their own deadlines, so their delays stay.
- **A step evaluates a `ValueBatch`:** columns of sensor index, first second and end, and the values. `LinkMonitor.evaluate_batch` takes one, for limits, validity and silence. A rate of change still needs blocks.
- **A rate of change reads nothing** while the extremes of the last one or two windows differ by less than its limit.
- **Drift scores a group's modified rows in one call,** and no longer recomputes all 256 rows.
- **Sources are still polled every 2 s,** for 0.1 µs, but only a changed answer causes a step.

## Measurements
`benchmarks.fleet.load --fsk --sensors 15000 --nodes 5 --seed 3803`, with the sampler. One run per cell, on a machine with a load of 15 to 70. µs per reading on the event loop, without notifications (0.4 to 0.6 before, 0.15 to 0.25 after).

| Step | Seconds, and events per second | Alarms | Drift | Bytes |
|---|---|---|---|---|
| `3463b32` | 240 to 350 of 360; 3 | 2.97 | 1.75 | 183 |
| One NumPy batch screens all links; steps of 10 s; drift's kernel; batched commits | The same, with envelopes | 2.41 | 0.98 | 109 |
| `3463b32` | 420 to 600 of 1,020, as a storm begins; 3.6 | 2.81 | 1.73 | 98 |
| A compiled screen per block; decoding in two kernels; Zstandard | The same | 1.38 | 0.90 | 72 |
| Steps of 30 s; small records for notifications | The same | **0.84** | **0.81** | **57** |
| `3463b32` | 420 to 600 of 620, `--no-storm`; 2 | 2.56 | 1.41 | 97 |
| All steps | The same | **1.07** | **0.62** | **50** |
| `3463b32` | 240 to 350 of 360, with 100 critical crossings; about 4 | 3.38 | 1.90 | 247 |
| All steps | The same, side by side | 1.73 | 1.13 | 91 |

In that last pair, a critical reading reached its webhook after 1.26 and 1.23 s at the median, and 10.3 and 11.1 s at most. No alarm was wrong or missing.

Other changes to replication landed between these runs, so not all of the bytes' gain is from here. The target was 1 µs for both. **It is missed, at 1.7.** No function now has over 0.1. Of the storm's 1.65, events and their commits take about 0.35, new and active departures 0.14, the models' fits 0.2, and the screen and the sources 0.25. This fleet always has 2% of its sensors at a limit; one without events was not measured.

Alone, a block with four limits takes 4 µs instead of 11, and one with a rate of change 9 instead of 110. Drift takes 0.38 µs per reading instead of 0.60. Its `sudden` study gave the same counts and delays for all seven cases, with two seeds and a storm.

## Bytes
The guess was right, but the transactions mattered more than their size. Each event synced a checkpoint, a chunk, and a second checkpoint for the notification, each at once on five nodes.

- Only a critical event or an operator's request now has fsyncs of its own. Others arrive up to 0.8 s later.
- A confirmed notification writes a record of about 40 bytes, which names its checkpoint by digest.
- The checkpoint is compressed from 7 to 2 kB, and without events is written every 110 s instead of 30.
- A chunk has 256 entries instead of 1,024, since each commit rewrites it.

One write for the checkpoint and its chunk was rejected. An owner that is cut off would leave a chunk on its own disk, which would later be merged as a branch, and send that owner's false alarms.

## Others
- A flood of 12,000 events takes 1.3 to 1.85 s, against 1.7 to 2.3 before and 1.1 to 1.2 at `5d861fb`. An event's view is kept for a prompt first attempt, and webhooks use aiohttp.
- A new owner loads a link's drift history in 42 ms instead of 91, and 153 instead of 328 with 90 minutes in the log. It pauses four times as long after each link. That pause was not measured on a large fleet.
- When a restore adds a week of history with many gaps, drift's catch-up can fill a core for a minute. Each of its steps lists all missing ranges again. That is not fixed.

## Wrong guesses
- One NumPy batch for all of a node's links should have been the cheapest screen. It took 0.30 µs, and a call per block takes 0.08: a node's commits arrive in several turns of the loop.
- zlib at level 1 took 0.5 ms for a checkpoint of 7 kB.
- With `reassoc`, Numba's `isfinite` was true for NaN inside these kernels, although not in a test of it alone. Six drift tests found that.
- Sparse steps first delayed `dead_link` by up to 30 s, because a waiting block counted as delivered at its step.
