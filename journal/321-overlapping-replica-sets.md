# Replica sets that overlap

## Problem
Twenty nodes formed four disjoint replica sets ([032](032-placement.md)). A link changes its owner only within its set, so after a site's loss
the slowest set's three survivors were saturated while the others had idle time ([314](314-separate-machines.md)).

## Options
A linear program gives the largest load that the survivors can own, as a share of what their speeds add up to. It had sites of 7, 7 and 6 nodes
with one lost, speeds uniform between 0.6 and 1.2, an owner's cost of 20 times a replica's, and 300 draws.

| Sets | Peers of a node | Triples of nodes that are a majority of a set | Usable capacity: median, 10th percentile, least |
|---|---|---|---|
| 4 | 4 | 3.5% | 0.84, 0.75, 0.68 |
| **8** | 7.5 | 7.0% | 1.00, 1.00, 0.96 |
| 12 | 9.6 | 9.6% | 1.00, 1.00, 0.95 |
| 20 | 14.6 | 17% | 1.00, 1.00, 1.00 |
| 40 | 18 | 32% | 1.00, 1.00, 1.00 |

A second partition gives all of the gain, and each further one only adds frames and triples. Node counts that are no multiple of the replica count had
overlapping sets already. An existing cluster moves no data for this: its new links take the new sets.

## Wrong guesses
- I expected the four sets to load the survivors unevenly. With equal machines the busiest has only 8% more than the mean. The loss comes from unequal speeds.
- The new sets first stayed empty. The least loaded of the old sets always has less load than a set that crosses them, so a set's own load now counts too.
- Growth now moves some links to a set that keeps part of their members, and one link changed its owner three times. An election now prefers a member that stays.
