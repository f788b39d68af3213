# The fault run with real devices

## Problem

The fault run had only simulated sensors, which share the scenario's time and never change. It could
not see a wrong timestamp, a false acknowledgement or a hidden reading. `check_radio_budget` summed
the radio's log, from which the radio had already dropped any excess.

## Design

- Real sensors run in real time, and the simulated field at ten times that. They therefore get links of
  their own, and a second history to which the existing checkers apply. A separate run with only real
  devices would have been shorter, but would not take them through the 26 older faults.
- A value is `100,000 × device + sample time`, so it shows both a wrong time and a wrong device. The
  instrument is its own process, because a stall of the test's process would look like a wrong timestamp.
- The sensor logs what it wrote to flash. Without that, `no_reading` cannot be checked.
- The budget is checked on each beacon's own schedule. The radio's count of dropped packets is no
  substitute: a sensor that missed a beacon legitimately follows the previous one. The first planted defect
  for it, six copies within one second whatever the slots need, produced no violation in a short run.
  Copies that exceed the second produce 64.

## What it found

| Fault | Cause | Fix |
|---|---|---|
| A node exited 40 s into the first run. | Samples of -1e300 overflowed the drift model after a failover, and the exception ended the process. | The arithmetic, and containment per link. The run now fails on any logged traceback, so that containment hides nothing. |
| The health report raised an exception after takeovers. | It read an alarm worker that had not loaded. | It skips those. |
| After a restore, 28 streamed readings stayed hidden, their device was acknowledged them, and streams skipped 7 s. | The replaced device was still on the air, so the restored cluster collected it. The new installation moved back only to the end of those readings. | See below. |
| One alarm event id had two sequence numbers, so a receiver saw a gap. | The id had the position in the log, and the sequence omits silent entries. A rollback changed only the latter. | The id has both numbers. |

## Two devices for the same seconds after a restore

A series has one value per second, and consumers may have seen both, so one of them must give way.

1. The old device wins, and the new one's readings are stored but not shown. No visible reading ever
   changes, but a device that was replaced for reading wrongly displaces its successor.
2. The runbook keeps the gateways off until the changes are repeated with their original times. That
   needs times that the operator may not have.
3. The new device wins, as it did before the restore. This was chosen. It hides what the restored cluster
   had collected from the old device for those seconds, also if that was acknowledged.

A device whose first sample is not after its predecessor's has that predecessor's flash, and still moves
back only to the end of the stored readings.

## Checks that were outdated

Aggregates and limit alarms now leave out the error code -7999, and an incomplete revocation has status
202. The checkers follow the documented behaviour exactly, and also compare `invalid_count`.
