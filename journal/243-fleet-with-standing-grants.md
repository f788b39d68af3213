# The fleet with standing grants

`docs/fleet.md` and `docs/cost.md` have the final figures. The fleets shared their machine with other jobs, and each figure below is from one run unless it says otherwise.

## Late links

At `c8c5519`, 72 of 195 links were late from 280 to 640 s, and all had over 340 sensors. `simulate` had 7. The cluster was not the cause: one link of 449 sensors reproduced it once its sensors had critical limits.

The lease began with the first sensor that had a standing grant. It also reserved the cells of 400 commands that were not yet sent, so the other sensors' grants had half the airtime.

| That link | Late readings per sensor after 280 s | All limits in place |
|---|---|---|
| `c8c5519`, 720 s | 13.5 | 540 s |
| Setups before other commands, 900 s | 0.9 | 510 s |
| And no lease until 80% of the cells are usable | 0.5 | 420 s |
| And 20% of the airtime for setups, not 8% | 48, and 147 instead of 54 before 280 s | 330 s |

The third was chosen. The next storm fleet had no late link after 420 s.

## Slow queries

A query takes four round trips in series: the configuration's barrier, the extents, the owner's barrier and the read. Its p99 was 260 to 380 ms if it started in the first half of a second, and below 60 ms in the last 0.3 s. All links tick together, and a sampler found stalled event loops mostly in system calls, so they were waiting for a CPU.

| Change, side by side with its baseline | Median, ms | p99, ms |
|---|---|---|
| Small queries skip seven thread handoffs, and a round waits for a worker's batch only under saturation (not measured apart) | 28 to 23 | 296 to 258 |
| Workers at nice 10. Not adopted, since any other job on the machine could then delay beacons | 14 to 15 | 322 to 249 |

A machine per node would answer whether the target of 100 ms is met. That, and the power loss on separate machines, remain open: the one cluster was in use throughout.

## Cost

`perf` attributes 67% of a collector's time to the interpreter, and 16% to kernels. After 1,200 s a block takes 8,900 bytecodes in 265 calls, and no function has more than 3% of them. Most are in the scheduler and the rate controller, so a kernel for the receiver alone would gain little.

| Change | Result |
|---|---|
| Fewer calls in the receiver, the coverage, rate reviews and the layout of standing grants | 8,500 bytecodes in 231 calls, with identical beacons |
| `Series.prefix_end`, instead of a search of every series for the frontier | With the above, 9.6, 9.5 and 7.5 µs per reading in a replay, against 11.4, 7.7 and 10.2. That is within the noise. |
| Batches of 60 ms instead of 25 | 74,800, 52,100 and 65,100 readings/s per core, against 71,500, 72,300 and 53,100. Dropped. |
| A saturated node blocks its event loop until the batch ends | 74,500 against 77,500. Dropped. |
| `malloc` with transparent huge pages | 11.6 µs against 11.8. Dropped. |

**The cost is still above that of `a51c5a4`.** The per-sensor state of the scheduler, the rate controller and the receiver must move into arrays together, with one kernel per tick. That was not built, because the first two were still changing.
