# Estimates in the report

## Problem
One run cannot measure what neighbours save or how an outage is recovered. Two more runs would roughly triple the time of `simulate`.

## Decision
Small scenarios get a real second run without side information. Large ones get an estimate, and an outage is projected unless the scenario has one. The page labels both.

| Check | Estimate | Measured |
|---|---|---|
| Bits without side information: 100 sensors, 1,200 s, with a 120 s outage | 6.78 | 7.03 |
| Recovery from a 900 s outage: 200 sensors using 26% of the budget, if backfill gets 85% of it | 399 s | about 600 s |

The 85% was a wrong guess: the link filled about 78% of its budget, and backfilled readings cost more than live ones. The projection now uses 65%, which is fitted to this one run and has not been checked on another. It does not hold for a link that is already close to its limit.

With radio format 2, a link that normally uses 34% of its budget delivered 36.5 hours of readings in 15.25 hours. That corresponds to 81%, so the projection uses 80%. It is again fitted to one run.
