# Evaluating changed readings again

## Problem
Each second is evaluated once. After a correction, a changed formula or an edited valid range, only the newest reading was compared again. So a corrected earlier entry raised nothing, nor did readings that a wider range had made valid. [467](467-alarms-of-entries-and-formulas.md) had feared that evaluating the whole change would repeat old occurrences.

## Options
| Option | Verdict |
|---|---|
| Rewind the series to the change | It clears and raises an alarm that is still active. |
| Reopen the changed seconds as a gap | The occurrences that they had caused count twice, and the old values are not at hand. |
| Derive all occurrences ([337](337-derived-occurrences.md)) | A new stored format, after the freeze. |
| **One pass over the changed seconds, matched with the known alarms** | Chosen. An excursion that overlaps an alarm of the table or of the recent log corrects it. Any other raises, and an alarm without one is cancelled. |

It reaches back four days, and at most 500,000 seconds take one step. The checkpoint keeps the former revisions until all is done, so a successor repeats it. A backdated entry is now such a change too, which deleted the eight open gaps and their limit.

A changed formula of radio inputs still applies from the newest row, like a new limit: four days of 30,000 calibrations are 10 billion rows. The same holds for a formula whose input gets a wider range, where the gauge's own alarms are revised.

## Checks
Random histories against one pass in time order:

| | First version | Now |
|---|---|---|
| A range that is widened while blocks arrive in any order | 20 of 120 wrong | 0 of 600 |
| Entries, corrections, withdrawals and failovers | 2 of 12 | 0 of 120 |

The faults were a persistence run of the former readings, a run that began before the change, an alarm that spanned a gap, and a new occurrence that joined a cancelled alarm.

`journal/experiments/revision_cost.py`, one run each on a loaded machine:

| CPU per sensor, ms | `540c16ed` | `a48daca8` |
|---|---|---|
| A logger's cumulative download of four days | 4.5 | 3.1 |
| A recalibration | 0.67 | 0.34 |

`5d861fb` has neither entries nor formulas.

## The other known issues
- **A tighter limit** read one hour at the ends of the evaluated ranges. Next to a backlog it now reads up to four days. Revising would have raised for readings that had been judged under the old limit.
- **Infinity** is a valid reading, and gives no formula a value. The gauge now raises `invalid_value`, unless one of its limits does. Raising it at each formula would turn one barometer into 2,500 alarms. My first version raised it beside the limits, and so sent the warning before the critical alarm.
- **After a restore** an event's id ends with the restore's revision. The alarm keeps its id, or the receiver would keep the old one active. The second id after a rollback stays, for the reason in 337.
- **A moved sensor's alarm on both links.** `journal/experiments/restored_moves.py` restores the old link's state and readings from different backups. With the move sealed, none of 1,200 runs left an alarm active there, with or without link time. Unsealed, 396 of 600 did, as designed, and a restore delays seals until the history is back. The observation is older than seals, so this does not explain it. The simulation has no move back to the first link, where the cluster simulation then found late readings that made a cancelled alarm active again.

## What remains
- An occurrence that a new entry adds to a cancelled, unacknowledged alarm continues its count, until the next revision.
- An acknowledged alarm that has left the link's last 2,048 events is raised again by a change of its sensor within four days.
- The area is longer than before, by this mechanism and by [506](506-formulas-in-a-backlog.md) and [507](507-screening-formulas.md).
