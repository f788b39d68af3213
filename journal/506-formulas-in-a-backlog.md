# Formulas of several inputs in a backlog

## Problem
A temperature-compensated gauge raised nothing until both backlogs had arrived, up to 12 hours after an outage. Its inputs' newest readings come every two minutes, but are of different seconds.

## Options
| Option | Verdict |
|---|---|
| Ask the sensors for one common second | Exact, but a new request between nodes after the format freeze |
| Combine the newest value of each input | The difference of two rising levels raises falsely. |
| Only exact rows: the other inputs are current, or a slow one's sample still holds | Built, but it misses two 1 Hz inputs on one link. |
| **Also provisional rows** | An input between two newest readings may be anywhere in the range of its last 15 minutes, with its envelopes. The row changes a state only if all those values would, at two consecutive readings. It is [revised](505-revising-evaluated-readings.md) when its second arrives. |

An envelope raises an estimate if the other inputs' ranges are known for all its seconds, and prove a crossing. Two envelopes of one link end at different seconds, so only the earlier one can.

## Wrong guesses
- **An input lies between its two neighbouring newest readings.** The independent check spiked both inputs of a difference for 4 s, while one link was down. The other's crossing was exact, and raised a false critical alarm in one of three outages. A crossing is sent because it is extreme, so it now needs exact values of the others, and readings that are over 300 s apart enclose nothing. Two more such outages on real processes then raised nothing.
- **The follower sees all newest readings.** It pauses an input whose backlog is far ahead of another's. The read of the stored inputs now asks for them too.

## Checks
- Random step signals that change faster than the newest readings come, with failovers: at `6d53762c`, 399 of 400 runs end with the occurrences of one pass. The other kept a wrong count and end, probably because a successor began right after a provisional second, and so never revised it.
- 10,000 sensors and 5,166 formulas through an earthquake and an owner's crash, at `a48daca8` and seed 5053: 109 computed alarms, none wrong, missing or cancelled. The benchmark stopped waiting before the shaken links had drained.

## What remains
- A provisional row is no proof. Two inputs that move together, in a way that none of their recent readings or envelopes shows, can raise an alarm that the backlog cancels. Its message does not say that it is provisional.
- An excursion shorter than two rounds, or of an input whose newest readings are over 300 s apart, raises only with its readings.
