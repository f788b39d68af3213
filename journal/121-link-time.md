# Link time from a vote

## Problem
Link time was the gateway's system clock at its start, and sensors took it from one-way timestamps. A gateway 30 s behind stamped readings 30 s early, one a day ahead blinded its link for a day, and a downlink delay of 5 s shifted timestamps by 5 s.

## Options
| Option | Outcome |
|---|---|
| The owner refuses ticks that disagree with its clock | Not built: the owner's clock becomes the single point of failure, and simulated fields would need an exemption. |
| Store the last link time in the replicated log | Not built: a stored time does not run, so it is only a lower bound. |
| The gateway measures the replicas' clocks by round trips, and they continue the result on their monotonic clocks | Chosen. Ticks and the collector are unchanged, and fields hold no vote. |

With one node and no established time, two disagreeing clocks cannot be told apart. Trusting the node would let one clock write future timestamps, which cannot be undone. The gateway waits with an alarm instead, which costs only delay now that unstamped samples are in flash.

A running link does not follow a large step of all system clocks. On a one-machine installation they are a single clock, and following it for 25 s would blind the link.

## What the tests found
- A gateway that jumped back 30 s still carried a verification time later than its own clock, and the sensor adopted it. A verification must lie between the two replies.
- On real processes, a sensor stalled for up to 10 s while sending its first packets, presumably in Numba's compiler. With `--latest` it then sampled a line that was 9 s old. Lines that wait through a stall are now discarded.
