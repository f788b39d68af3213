# The fleet with workers and the new scheduler

`docs/fleet.md` and `docs/cost.md` have the figures of `1d3f89d`.

## The cost rose

A saturated node takes 24.2 µs per reading, against 14.1 at `a51c5a4`. The workers take 14.9, and the
node's process 9.0. The workers and the scheduler changed together, and **their shares were not
measured**: the comparison in `240-worker-processes.md` had threads as its baseline, not `a51c5a4`.

The probable share of the workers is smaller rounds. A node that decodes on its event loop is deaf for
25 ms at a time, and then handles all frames that have arrived with one fsync. Now each frame wakes
an idle loop. At `dc0da23`, with 4,000 sensors per node, the server package and the writer thread took
6.4 of 23.5 µs. A minimum interval between disk writes should restore the batches. It was not tried,
because accelerated time waits for a commit in every second of link time, so it also slows replays and tests.

In real time, decoding is only 1.26 of 4.14 cores. Free decoding would not halve the fleet's cost.

## Stalls of the event loop

A thread sampled the loop's stack while it was over 40 ms late, with three fleets on one machine. No
sample was in decoding. The most frequent were system calls that wake another thread or process,
which suggests contention for CPUs when all links tick at once, and the cursor and batch of a stream
of the whole fleet. Garbage collections of over 20 ms were rare in nodes: 69 on 20 nodes in 5 minutes.

## The wrong limit alarms

The benchmark called an alarm wrong if its sensor's peak was more than one error bound inside the
limit, whereas the documented margin is two. It now counts the second bound as `marginal`. Four fleets had
2, 7, 32 and 2 marginal alarms and no wrong one. Seed 8811 ran for only 600 s, so its count of 40 was not reproduced.

## What failed

- A side-by-side real-time run of `a51c5a4` and `be1ee66` gave no figures. Both were still waiting for the last
  acknowledgements 140 s after the last delivery, when the machine was given back.
- 20 pinned nodes with 140,000 sensors did not finish in 190 s, nor the earthquake fleet's comparison with
  `simulate` in 110 s.
- Whether a power loss on separate machines, with a 10 ms round trip, loses anything or delays a link by
  over 15 s remains open. No cluster was free for it.
