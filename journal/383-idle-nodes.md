# Why the saturated nodes were idle

## Problem
`benchmarks.fleet.cost` showed no gain over `5d861fb`, although a replay was 1.5 times as fast, and its nodes were idle for 7 to 44% of the time
([381](381-compiled-blocks.md)). The candidates were a pacing rule of the nodes, and the field.

## Cause
**It was the benchmark.** Two things were wrong with it.

1. **The field and the nodes took turns.** A link simulated its next second only after its tick's answer. A worker answers a whole round at once,
   and a field process sends all due ticks at once, so the links moved as one convoy. With three nodes and three field processes, the nodes were
   55 to 59% busy and the field 26%. The faster the nodes, the larger the field's share of a turn. Each turn also found the caches cold.
2. **The window was set by the stream's progress.** Links ran at their own speeds, so it held other seconds of the cold start and of the storm in
   each version.

## Decision
A beacon is due a second after its tick, so the field can simulate that second while it waits. Two ticks in flight would have cost the first its
beacon, and so changed the traffic. All links also stop at the end of the warm-up and of the readings, through a shared file, and the CPU time
between those two stops is divided by exactly those readings. No pacing rule was changed.

With two nodes and 4,000 sensors, once each, the nodes were then 89 to 97% busy, and `841555a1` took 9.1 µs per reading against 13.8 for `5d861fb`.
The two repairs were not measured separately. The row of the memory per twelfth of the readings is gone: its samples were too few, and
`benchmarks.fleet.memory` has that job.

## Result
On a quiet machine, alternating, with five nodes that were 96 to 99% busy: `8e91a610` collected 111,300, 84,300 and 98,600 readings/s per core, and
`5d861fb` 68,200, 66,000 and 58,400. That is **1.5 times, against a target of 3.** The host took CPU time from the slowest run of each.
`docs/cost.md` has the table, and [382](382-state-in-structs.md) what stands in the way.
