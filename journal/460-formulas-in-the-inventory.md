# Formulas are in the inventory

## Problem
A computed sensor must work wherever a sensor does, with effective dates and an audit trail. 30,000 calibrations must not slow other changes, and every change sends the whole configuration, at most 4 MiB, to every node.

## Where they are stored
| Option | Verdict |
|---|---|
| A document of the configuration, like alarm rules | 30,000 formulas and their log compress to 1.2 MB, which each replica move would carry. Selections, token scopes and flags would each need a second kind of sensor. Not built. |
| An address on the gauge's radio link | Its owner has the readings. But addresses are the slot schedule, and adding one renews the link's epoch. Not built. |
| **A field of a sensor without a radio** | The inventory is stored apart under its digest. With 30,000 formulas beside 60,000 sensors it grows from 0.36 to 1.58 MB, and the configuration from 1,721 to 1,937 bytes. |

The register's log and `Correction` already give the audit trail and the revisions. A change resolves each dependant before and after, and compares the pieces, so a redating revises only the range between its dates. An edit of a gauge's attributes or valid range takes the same path.

CPU at that size: importing 30,000 takes 5.6 s, recalibrating all 7.5 s, and one formula 0.2 to 0.4 s. That ran on the event loop at first, so the edits of HTTP requests now run in a thread.

One wrong guess: the formulas pushed the inventory past the size at which it is kept in columns. Each computed sensor is its own template, so that saved nothing, and one more formula took 1.8 s. Only radio links count now.

## Parsing
`ast` parses a template whose operands are placeholders, so ids are not Python strings, `^` has the precedence of a power, and one parse serves all gauges. Lark would have been a new dependency for the same grammar. `log` is refused, because spreadsheets and Python disagree on its base. So is `max(h, 0,5)`, which a decimal comma would make valid.

## Bounds
| Option | Verdict |
|---|---|
| A value and a radius | `ln(max(x, 1))` gets an interval that includes 0, and so no value. |
| Affine arithmetic | Tight for repeated inputs, but needs a remainder for each function. A gauge's polynomial gains nothing, since its square term is a thousandth of the linear one. |
| **Lower and upper ends** | Tight for monotonic steps, and the same operations serve `journal/461`. |

Random formulas against extended precision found three faults in the first version: an end that had overflowed counted as infinite, the final subtraction rounded down, and `exp` could have a value but no bound, so that aggregates counted a row that queries did not show. 30,000 further formulas then passed.

## Matching in time
| Option | Verdict |
|---|---|
| The rows of the first or the fastest input | Three weirs that are read at 9:00, 9:10 and 9:20 would always be summed with two values of last week. |
| Interpolation | A value would change when the next sample arrives, and its bound would be a guess. |
| **The union of the inputs' seconds, with held samples** | Independent of order, and right for a gauge with an hourly history and 1 Hz readings. |

A sample is held for less than its interval. With twice the interval, one missing sample would give a number.

Computed inputs are inlined. Streams and alarms then never evaluate in levels, and a linear function of a linear calibration still maps the tiers.

## Constants
Copying an attribute when the formula is set would apply the old gauge's factor to its replacement. Attributes are therefore read for each installation, and one that is missing makes the rows `invalid`.

Without a date, a formula replaces all others: users expect the history to be calibrated. With one it lasts until the next, so that entering an old certificate cannot change today's values.

`variants` found one silent misreading of the file: a heading in another letter case was ignored, and the old constant was kept. It also showed that a stray space in an id would define a second sensor. Both are fixed. Dates other than RFC 3339 are refused.
