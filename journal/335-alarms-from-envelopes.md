# Alarms from envelopes

## Problem
An envelope proves that a limit was crossed, but not when. The alarm state is exact only because each second is evaluated once, between known decisive readings.

## Options
| Option | Why not |
|---|---|
| A pseudo-reading with the extreme's value | The real readings before the true crossing clear it, so it counts twice. |
| A separate alarm, cancelled when the readings arrive | After an aftershock, one sensor has two open alarms, and an acknowledgement is lost. |
| **An estimate within the ordinary alarm** | Chosen |

An `Estimate` is an occurrence that spans the envelope's unevaluated seconds, and ends at its last sample. It enters no evaluated range. The first real excursion that overlaps it takes its place in the count, so everything after that is exact. An envelope raises only if no known occurrence overlaps it. It is therefore idempotent, and a new owner simply evaluates all stored envelopes again.

## What the random test found
`test_reference_evaluator.py` compares the final alarms with one pass in time order. With random envelopes, the first version failed 9 of about 5,600 seeds, for two causes:

- The table had forgotten a closed alarm, and an envelope that reached back over it raised it again. The table now keeps the end of the last forgotten one.
- The envelope's last reading was forgotten like any newest reading, so the next occurrence joined the estimate's.

The 3,300 seeds from 2,000 then passed, with 1,779 replaced estimates.

## Limits
- If the last sample is within the hysteresis, the alarm is cleared, and raised again once the readings show that it lasted.
- An envelope that overlaps a known occurrence changes nothing, not even its peak.
- The estimate's peak stays with its alarm, even if the readings put it into a later one.
- After a disk rollback, one branch's estimate and the other's readings are merged like any two overlapping alarms. No test covers that.
- An edge keeps no state, so after its restart an envelope can report a crossing again.
