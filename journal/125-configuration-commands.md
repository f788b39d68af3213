# Commands in place of snapshots

## Problem
The administrator sent the configuration before and after its edit. The node accepted the second if the first had the current version. But the node applied all queued edits as one generation, so the version stayed the same from one edit to the next, and a snapshot overwrote the edits before it. A confirmed revocation was lost that way, and a new link lost its replica set.

## Options
| Option | Objection |
|---|---|
| Compare contents instead of versions | It fixes this case. The merge with replica moves remains a list of fields that each new field must join, and a lost reply still leaves the outcome unknown. |
| Commands, several in a generation | The generation and the inventory's digest are still stale within the batch, which is the same fault for the next precondition. Two edits could also change two voters at once. |
| **Commands, one in each generation** | A burst of edits takes a round of Paxos each. Replica moves, the only frequent edits, already arrive in batches. |

A command runs on the node, in a thread, because some scan the whole inventory. Edits that begin on the node stay functions: they are never sent or repeated. Both pass the same validation.

## Request ids
The configuration holds the last 64 outcomes, so any node recognizes a repeated request. The request carries a generation that its sender saw first. If outcomes newer than that have been discarded, the node answers "unknown" rather than applying it again.

Recording only successes is not enough. A first attempt can wait in a slow node's queue while the retry is refused elsewhere, and succeed after the state has changed. So the refusal of a retry is committed too. That of a first attempt needs no record.

## Format
The new fields have defaults, so version 1 opens unchanged. A 0.1.0 node would silently drop them, and with them a token's limits, so the format and the transport went to version 2, and the nodes are upgraded together. The inventory's digest includes the version byte. Backups and the administrator's copies therefore copy its bytes instead of encoding it again.
