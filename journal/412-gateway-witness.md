# The gateway as a witness of seals and branches

## Problem
Two cases were worse than at `5d861fb` ([436](436-review-of-changed-fault-tests.md), [411](411-branches.md)). In both, one replica is down during a change, another's disk is rolled back, and the third is unreachable. That majority then lacks a decision.

| Hidden decision | Result |
|---|---|
| A seal, if the gateway has restarted too | A backlog that was sealed as `lost` was streamed as `ok`. |
| That a copy of a flash continues a branch | The returning original was stored under the same key. |

They are one kind: an owner without a recovered majority decides again what an earlier owner has decided. A third case had the opposite sign. That owner could not rule out an earlier device, so a new sensor's stream waited.

## Decision
**The gateway keeps the link's seal log and `Branch` records on its disk. An owner without a recovered majority writes back what the replicas lack, and only then starts its collector.** The records merge by revision as always, so nothing else knows of the witness.

- A tick has the witness's tag, of 8 bytes. An owner with the same records sends and requests nothing, so a failover carries no copy.
- A reply has the branches that have changed since the gateway's tag. A restart of all 300 sensors costs each branch once, and not 20 kB per second.
- The tag is a keyed hash of the records, the link and the incarnation. A gateway that could forge a `Branch` could remove a stream's time error. The same key makes the file of another cluster, key or incarnation harmless, which was [435](435-review-of-fault-tests.md)'s objection to a file.
- Only an owner that knows all branches updates the witness. I took an authentic one to show also that an address has had no device, and streamed a new sensor at once. That was wrong, because the file can be old ([482](482-review-of-changed-fault-tests.md)), so a new sensor waits again.

## Options
| Option | Why not |
|---|---|
| Three sensors get a new rate version at each change, as at `5d861fb` | It shows only that something is missing. The owner must then hold all backlogs, and still serves the old device's live readings. |
| The gateway's `rate_revision` as that evidence | The same. Every device would need a provisional branch, and a later step to join them. |
| Sensors report their acknowledged time | It changes the radio format and the C sensor, and is again only evidence. |
| The last 16 changes, in each reply like the seal log before | A restart of the link pushes the change out. |
| Delete provisional branches, about 100 lines | A gateway with an empty disk would then stream a new flash in place of a hidden one. |

## Left
With the rollback, a gateway whose disk is empty, or a spare with an old file, gives the former results. The file is written up to 0.5 s after a change. `rokstad field` keeps its witness only in memory.

## Evidence
Both strict xfails pass. The simulated gateway gained the disk, which a restart keeps. `test_unverified_starts.py` runs its former cases with that disk erased, and new ones with it.

The hidden seal was also run once on real processes: three nodes, a real gateway and two sensors, with 28 seconds sealed as `lost`. In 130 s of the rollback, the stream had the retired sensor's 12 readings and no more, while the other sensor went on. With the file deleted, it had 173.
