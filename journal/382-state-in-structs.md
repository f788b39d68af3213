# A sensor's state in structs

## Problem
After [381](381-compiled-blocks.md), the interpreter still took 61% of a settled collector, by `perf`, and the kernels 22%. A block caused 140
Python calls. The plan was to move all per-block state into arrays, and to run a worker's second in one compiled call.

## Method
Replays of recorded packets, which fail if one beacon differs. The records and counters were compared by their hashes. The fields were 3,000
calm sensors on FSK links and 2,500 in a storm, and for the last step also an earthquake and a radio outage of 30 minutes. **No step changed a packet.** The machine had a load
of 20 to 100, so both versions of a row ran at once on one CPU, once each. µs per reading in seconds 450 to 800:

| Step | Calm | Storm |
|---|---|---|
| `Series` and `RateEntry` are structs. Kernels test whether a block is routine, extend the known and the durable range, select the rates to review, and scan the sensors for an acknowledgement, the frontier and a status. | 5.24 to 4.89 | 9.93 to 9.72 |
| A wake-up that a later derivation has cancelled is skipped, and so is the planning of a second without a beacon | 3.91 to 3.81 | Not concurrent |
| Interned names for a kernel's calls through Python; one look-up of an identity and of a model | 4.00 to 3.85 | 8.33 to 7.88 |

All steps together, with new seeds and 2,000 sensors in seconds 420 to 900. The versions replayed in turns of 10 s, three times:

| | `5d861fb` | `841555a1` | `230b1d50` |
|---|---|---|---|
| Calm | 8.03; 8.19; 8.25 | 5.21; 5.28; 5.52 | 4.44; 4.67; 4.53 |
| Storm | 10.38; 10.54; 9.49 | 7.78; 7.76; 7.86 | 7.19; 7.14; 7.04 |
| The calm field's cold start | 16.5; 15.4; 13.5 | 14.4; 12.6; 11.8 | 14.3; 12.4; 11.9 |

So these steps save 14% and 9%, and nothing in a cold start. **The source grew by 300 lines,** with [384](384-one-round-per-second.md): fields are now
declared, and no Python path could be deleted.

A replay asks for no status. In the real-time fleet, which asks every 10 s, that scan had taken 0.77 of a worker's 10.5 µs.

A kernel extends only the last range of a series, and Python's list follows when it is read. The alternative was a flag that caches whether a
sensor is routine. Every writer would have had to clear it. Only `has_blocks` is such a copy, since `blocks` is a dictionary.

## What was not built
- **One call per worker and second.** A call of a kernel takes 0.4 µs, which is 0.01 µs per reading. Matching the slots in the kernel too would
  remove about four of a block's remaining 115 calls, for a second form of the arrivals. The gain that we had expected of one call came from
  [one round](384-one-round-per-second.md) instead.
- **A compiled scan of all sensors instead of `changed`, `_waiting` and the heap.** It would be shorter, and would remove most of the 14% of
  an earthquake and 19% of a backlog that the derivation of requests takes. But open blocks, envelope orders and the sweep would all have to be
  structs, its floating-point results would differ, and the scheduler's decisions were being changed at the same time. This is the next step.
- **A smaller workspace for the search.** Reusing the queue's entries, and one row per node, left a node at 73 ns, and at 111 ns in a deep search.
- **BLAKE2s in a kernel.** Seeds and tags take 0.17 µs with their Python. `hashlib` stays the only implementation.

We expected the first step to save 0.7 µs, and it saved half of that. A removed call saves about 0.5 µs, and no path has many of them.

## What stands in the way
The calm field's 2.15 million Python calls for 18,747 blocks, within the last step:

| | Thousands |
|---|---|
| The 17% of blocks that are not routine: reception, searches, events | 400 |
| The fixed work of 5,250 ticks, with slots and their matching | 450 |
| Routine blocks: seed, tag, and the calls between kernels | 310 |
| Requests: 10,000 derivations | 290 |
| 2,600 decisions whether to send a beacon, and 629 beacons | 520 |
| 6,400 rate reviews | 110 |
| 51 fits, and trials | 70 |

In the storm, of 7.6 µs, the searches take 1.25, predictions 0.8, fits 0.65, learning 0.5 and forecasts 0.45. Those 3.65 µs alone are two
thirds of what three times `5d861fb`'s throughput leaves for a worker and five replicas. A search visits a node in 70 to 110 ns.
