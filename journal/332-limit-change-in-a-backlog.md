# A limit that changes during a backlog

## Problem
A change dropped the persistence runs, and each boundary that it could not confirm from a stored reading (N220, N251). Two random tests show the size of that: 72 seconds arrive as 12 blocks in random order, and the limit changes before one of them.

## Options
- **Rules dated by sample time** (305, section E) make the result independent of the order. But a mistyped limit then still applies to the whole backlog after its correction, in either direction. Not built.
- **Keep the state unless a reading contradicts it.** Chosen. A reading between the two limits is treated like one within the hysteresis. Under a looser limit, a late reading from before the change must clear both. Under a tighter one, the ends of the evaluated ranges are read again, for up to an hour per sensor.

| Test | Before | After |
|---|---|---|
| A change that gives every reading the same state alters an alarm | 536 of 1,280 | 0 of 6,400 |
| One excursion past both limits counts twice, loosened | 437 of 1,200 | 28 of 1,200 |
| The same, tightened | 442 of 1,200 | 56 of 1,200 |

What remains of the last two rows is a change while the newest reading is between the limits. It cancels or raises the alarm, as it does without a backlog; 12,000 runs had no other case.

## Wrong guesses
The first fix passed the first test and the known issue's own examples, and left the second test at 101 of 300. A rate of change was also cancelled by a pair of readings that the evaluation had not yet compared.

## What remains
If readings that were evaluated under the looser limit stay beyond the tighter one for longer than the hour that is read again, a late excursion next to them gets too late an end.
