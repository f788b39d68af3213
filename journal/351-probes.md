# Repeating only what was lost

## Problem
Every retry loop repeated its request at a timeout: summaries, claims, epoch queries, writes, the heartbeats of a read,
history loads and block transfers. Once a node answers more slowly than that, the repetitions keep it overloaded.

## Options
| Option | Result |
|---|---|
| Longer timeouts | They move the threshold ([300](300-limits-at-full-size.md)), and delay the repair of every real loss. |
| The receiver drops duplicates from its queue | It must still decode them, and cannot know whether its answer is on the way. |
| Reliable requests of the transport | They end with the connection, but a receiver also drops a request whose replica set it does not know yet. |
| **A probe behind the request** | One message per peer serves all links. A dead peer gets no repetitions, and a returning one gets them at once. |

Repair requests also pass a window of 16 per peer, not per node, so that a dead peer holds no slot of the others.
We had planned a queue of repair work inside the data plane. The bulk frames made it unnecessary.

## The 132 stalled links
We guessed that the lost site held their majorities: 21% of random sets would be like that. But the placement of
`5d861fb` for sites of 7, 7 and 6 has no such link. It does leave 75% of the links with a bare majority, so that each
needs all three of its remaining replicas. One node is then needed by 18.6 or 19.8% of all links, depending on its site,
and 132 of 703 is 18.8%. So one overloaded node fits, and the machines differed by a factor of two. We do not have the run's
logs, so this is an inference.

The simulation, with a CPU cost per input and byte, shows how that lasts. Twenty links have five nodes, of which one is slow and two are killed:

| Load of the slow node before the fault | Stalled links after 120 s, before these changes | Now, but repeating at a timeout | Now |
|---|---|---|---|
| About 40% | 0 | | 0 |
| 46 to 49% | **20**, with a growing queue | 0 | 0 |
| 62 to 64% | | **20** | 0 |
| 83 to 85% | | **20** | 5 |
| 100% | | | 20 |

The failover's burst delays the node's votes beyond the timeout, and every owner then repeats all of its pending writes.
In the last two rows the node lacks the CPU for its new links. Nothing moves a link away from a slow owner that still has a majority.

`tests/cluster/test_overload.py` has these cases. On the earlier logic, its three tests of a lasting overload fail.

## Stored readings that stayed unacknowledged
A sensor ignores a new owner's acknowledgements until a renewal has admitted it. Four renewals follow a change of
owner, and then one with every twelfth acknowledgement. A link whose sensors have all stopped sends a beacon only once
a block, so a sensor that had missed the first four waited up to 11 minutes for the next. The simulation showed that in 1 of 16
runs of 100 sensors at 20% loss, with the symptom of [300](300-limits-at-full-size.md). That run had 5% loss, at which
it is much rarer, so a second cause is possible. An idle link now renews with every acknowledgement.
