# One cluster version, raised by a command

## Problem
Each upgrade so far stopped all nodes, because a connection needed the same ALPN protocol on both sides and a
node converted its files at its first start. A cluster that runs for decades needs to replace one process at a
time, and to go back when a release is faulty.

## Options
| Option | Why not |
|---|---|
| Negotiate each connection's format by ALPN | Replicas store and forward each other's records, so a format that two new nodes agree on reaches an old one. A disk that has it cannot go back. The server's TLS context would also have to change at the finalization. |
| A flag per feature | The combinations cannot be tested, and the operator has one question: can I still go back? |
| Finalize by itself once all nodes are new | That ends the way back exactly when the new release first carries the whole load. |
| Record each process's range in the configuration | A gateway has no identity there, and each restart would be a commit. |
| **One number in the configuration, and each process's range in its first frame** | Chosen |

## Why the finalization need not be atomic
A process reads every version of its range, and writes the one that it knows. The command first checks that all
can read the new version. So a node that learns of the change late still reads what the others write.

The check can be outdated: a node can go back between the check and the commit, or be unreachable. Safety does
not rest on it. Each side of a connection computes the version from both first frames, and refuses the other's
messages if either lacks it. A node that sees a finalized version above its range exits, because it could otherwise keep
its lease in etcd and be elected for links whose replicas refuse it.

## Wrong guesses
- The first rule was "the two ranges overlap". It accepts a gateway with the range 2 to 3 at a node that has 1 to 2 but
  still writes 1. The version is now the cluster's, and both ranges must include it.
- Exiting when a peer's *lowest* version is above the own range would let one node that skipped a release stop all
  the others. Only a finalized version stops a node.

## Keeping it true
The mechanism cannot see a change of format that bypasses it. `tests/release/wire_schema.py` lists each field of
each typed message, and a test compares that with the list of the lowest supported version. It does not cover
payloads that are `bytes` in their message, such as the alarm requests, nor a change of meaning.

## Trial
`benchmarks.fleet.load --fsk --zones 3 --sensors 10000 --nodes 6 --seed 74001 --event rolling-upgrade@720` upgraded three
nodes, went back, upgraded all six and finalized, in 214 s. The new release was a copy of an early form of this change whose only
difference was the range 1 to 2, so **no format changed**. The gateways ran the new release throughout.

None of 36.7 million streamed readings was wrong, misordered or missing. The largest age was 80 s, against a target of 75; it was
81 s in the period before the event. Other jobs kept the machine's CPU at over 90%.

Still to do: the same from `3cd2cbde`, the first commit with the mechanism, across a real change of format.
