# Link time without a majority

## Problem
A gateway had ten rules for when to set, keep, step or withhold link time. With one node, two of them could take a fault for the other machine's, and stamp wrong readings as `ok`. A gateway that restarted at a dam without a reference waited for the nodes, so the dam was not warned.

## Decision
A majority of system clocks verifies link time, as before. Otherwise the gateway lists the *witnesses*: the continuations of link time on each machine's monotonic clock, at a start also the sensors', and the system clocks if only one continuation is left. It drops those behind a time that has certainly been reached, takes the earliest, and reports the distance to the latest as its error.

The earliest, because the two mistakes differ. An early time steps forward, and leaves `no_reading` seconds. A late one fills the sensors' flash with seconds that they need later, and after 60 s of that they exit.

That one rule replaced the stall counters of nodes and gateways, the clock references and the time report. A sensor now states its time in each subscription.

## Options
| Option | Why not |
|---|---|
| After a power cut, a finite bound from the battery clocks | A machine without a battery restores the time of its shutdown. Two such machines agree, and are wrong by the downtime. |
| After a power cut, only the last saved time | It is never late, but it is early by the whole power cut although both clocks are right. The earlier of two system clocks is late only if both are. |
| Sensors only as lower bounds | The first version, in `bfd9d6ec`. But sensors run on batteries, so the usual power cut left a month of readings with an unknown error although 300 sensors knew the time. The two median sensors are now witnesses at a gateway's start. A subscription has no round trip, so a delayed or replayed one would count as current. |
| Continue exact after all system clocks have stepped | That is also what a corrected pause of a host with all machines looks like. |
| Keep answering sensors while nothing is reachable | Their samples would get the gateway's growing error. Withheld, they get two anchors, and stay exact. |
| Start uncertain when the only node disagrees | Time daemons usually settle it within a minute, and the sensors' samples are then exact. |

## Wrong guesses
- A system clock inherited the continuation's error, so a dispute doubled the error at each vote.
- A gateway that had stepped to a node's continuation then counted their agreement as a verification. A doubt now ends only with a majority.
- With one node and a gateway whose clock stayed a day slow, no majority ever came, so readings stayed `uncertain` after the node had returned. Only the real processes showed it. Clocks that are certainly slow no longer block the vote.
- An unknown error stood for "never verified". A step of the nodes' clocks by 100 years gave that error, so the next vote followed them, and the sensors exited when the clocks returned. The fault run found it. The gateway now records the fact, and stays exact while any system clock agrees.
- One failed query removed a machine from the check before replies. A stall of the gateway fails all its queries at once, so the next reply was unchecked. A machine now stays for 3 s.

## Measurements
`tests/gateway/test_link_time.py` applies one fault at a time to 1 to 5 nodes, with and without an edge, a reference and a backhaul. In 1,200 seeds of 60 faults, true time was always within the bound, and link time was never late. With round trips of up to 50 ms and two days of measuring, the bound after 72 hours was between 0.5 and 0.75 s.

With 300 subscribers and three nodes on one machine, a reply takes 34 ms at the median and 62 ms at most, against 0 and 7 ms at `5d861fb`: the subscriptions wait for a shared check. The gateway needs 0.017 cores, against 0.015 and 0.017. Each figure is from two alternating runs of 30 s.

`tests/edge/test_power_cuts.py` applies the faults on real processes, with the Python and the C sensor. In one run, 312 readings were `ok`, with an error of at most 0.35 s, 161 were `uncertain` and at most 8.1 s off, each within its bound, and none was `lost`.

## Left
A collector that knows nothing of the last beacon waits for the longest lease, which is 120 s on a link of a few sensors and 16 s on a full one. The gateway's state file could keep the open grants.
