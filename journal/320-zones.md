# Placement that knows the sites

## Problem
Copysets gave each zone its proportional share ([032](032-placement.md)). With zones of 3, 2 and 2 nodes and 5 replicas that share is 2.14, so some sets had three replicas in one building, and `status` said `Healthy`. Three other paths broke the rule even with equal zones: the rebuild of a lost zone, the order of single steps toward a valid target, and etcd, which always kept its present members.

## Options
| Option | Verdict |
|---|---|
| Refuse uneven zones | It leaves existing clusters and every step of growth exposed. |
| A quorum that must span two zones | It protects any placement, but changes the safety argument of every vote, and the loss of the large zone still stops the link. |
| The smallest feasible limit, also with two zones | Rejected on paper: one node in a new zone would get a replica of every link, and no zone's loss would become survivable. |
| **A limit of a minority per zone wherever it is feasible, and none otherwise** | Chosen. One function gives the limit to copysets, substitutes, steps and etcd. |

Slots go to the zone with the fewest slots per node that is below its limit. Where the proportional share fits, that gives the earlier copysets, so a valid cluster moves nothing. An invalid one moves one replica of each exposed link.

| Zones, with 24 links | Replicas | Distinct sets | Busiest node over the mean |
|---|---|---|---|
| 7, 7, 6 | 5 | 4 | 1.00 |
| 3, 2, 2 | 5 | 6 | 1.05 |
| 10, 5, 5 | 5 | 10 | 1.33 |
| 4, 4, 1 | 5 | 2 | 1.80, the least possible |
| 6, 1, 1 | 3 | 6 | 2.67, the least possible |

## A lost zone
Its nodes stay in the placement while the others cannot keep the limit. So their return moves nothing, and a dead node of another zone is still rebuilt.

The first version compared only expired nodes with the limit. On real processes, the zone's nodes expired a second apart, and the configuration changed eight times: the replicas of the first were assigned to the last. The same would happen at their return. So the rule looks at live nodes, and the timeouts of a zone's nodes start when its first node returns.

Giving the zone up is one command for all its nodes: removing them one by one would assign the first one's replicas to the next dead one, and wait for it.

## What remains
- The configuration needs a majority of all nodes, so a zone with half of them still stops it. That is only reported. A set of voters that is limited per zone would remove it.
- If five of a zone's six nodes stay dead, the sixth gets a replica of every link, whatever its disk holds.
- The upgrade of etcd across minor versions is documented from etcd's guides. It was not run: only 3.4 was available.
