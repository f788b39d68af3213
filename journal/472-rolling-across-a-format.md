# A fleet rolled across a change of format

## Method
`benchmarks.fleet.load --fsk --zones 3 --sensors 10000 --nodes 6 --seed 74101 --seconds 1200 --old-source OLD/src`, from `3cd2cbde`, on four cores of a busy machine. Three nodes go forward and back, then all six forward. The old release stages a load, whose parts must stay until the finalization and then be deleted ([471](471-deleting-parts.md)). A storm covers one of the two dams from second 420 to 960. The simulated gateways run the new release throughout.

All runs have one seed, on which the interval was chosen. Ages are of the seconds 360 to 1,140. The last partial blocks came later: 86 s in the rolls with a minute, and 123 s without a roll.

| Run | Largest age, s | Links above 75 s, of 50 | Readings above 60 s |
|---|---|---|---|
| No roll | 91 | 2 | 0.35% |
| A node about every 10 s, from second 720 | **141** | | |
| A node per minute from second 420, to `87a8eabc` | **93** | 9 | 0.47% |
| The same, to `99525944` | **89** | 12 | 0.45% |

Each run had 56.7 million streamed, 16.2 million queried and 12 million stored readings. None was wrong, misordered or missing, and no stream ended. The parts were deleted 9 to 26 s after the finalization, with a grace period of 5 s.

## What the roll adds
The maximum near second 570 is the storm's, with or without a roll. Elsewhere the roll raises it from about 74 to 82 s. A stopping node's links fail over cold: the successor fits their predictors, about 1 s of CPU each, and a link can have no beacon for 10 to 20 s. In virtual time, a link of 296 sensors goes from 65 to 74 s after 3 s without beacons, and to 79 s after 12.

The first guess for the 141 s was the storm, but links of the other dam were as late. They were large links with four or more owners in 90 s: the node that has just restarted has the fewest links, gets the next node's, and the way back restarts it again. The manual now asks for a minute between nodes.

## Left
SIGTERM should use the warm transfer that a drain has. That is a new mechanism, and was not built. It would remove the roll's share, but not the storm's.

## Upgrade trials
All four releases pass on `99525944`. The trials found a metric that had been dropped that day. One run from `5d861fb` reported two samples as `lost`: SIGTERM had ended the old sensors inside a write, and the old release reads those cells as overwritten too. The check now allows exactly such a last cell.
