# An independent check of entries and formulas

Loads, manual readings and formulas were new, and their tests came from their authors. This check used them from the manual,
on three node processes with a live `rokstad field` of 24 sensors on two dams, and compared the clients' records with separate
calculations in NumPy and pandas. It began at `a2bfc07f`, and the nodes were restarted on main every few minutes.

The **fault schedule** takes 150 s: kill and restart a node, pause one for 15 s, kill one and erase its disk, kill another,
and pause one for 8 s.

## Promises, and what was tried

| Promise | Trial | Result |
|---|---|---|
| The tutorial leads from a file to a plot with a limit | Its commands and Chromium; the two other logger files | Held |
| Values are exact, back to 1900 | Subnormals, -0, the greatest float; 1900, 1965 and second 0 with six kinds of step in three zones | Held |
| Files as users save them; a bad one stores nothing | cp1252 with decimal commas, serial dates, two-digit years, the repeated and the skipped hour, the cluster's own exports | Held |
| A repeated or interrupted load changes nothing | 6.2 million values: interrupted twice, finished while a node was killed, and repeated from CSV after Parquet | Held, but see find 3 |
| Another value is refused; corrections and withdrawals keep a record | Overlapping loads, chains of corrections, 40 races of three writers through three nodes | Held: one winner each time |
| A write never changes a radio reading | History up to the second before the first sample; retirement, a move to a radio, a replacement | Held |
| Roles and dams | Six tokens; another dam's values through an input, an attribute, a dry run, the loads, or an id that changed dams | No leak |
| Formulas follow the rules for dates, ages and states | Random writes, corrections, withdrawals, and chained formulas that are set, redated and removed, against a model: rows, ranges, aggregates, extremes and `latest` | No difference in 619 operations of five seeds, two with the fault schedule |
| Streams agree with queries, and announce changes | In those runs, two consumers kept copies and resumed from cursors. Another followed six formulas of radio sensors, as did an MQTT subscriber, through three fault schedules. | No difference. The longest wait was 22 s, with a `max_age` of 15 s. |
| A value is within its bound | Six formulas against the true samples | At most 0.997 of the bound |
| Aggregates are those of the computed values | 60 days at 1 Hz with gaps, error codes, spikes, a flag and loaded history; nine formulas, six steps | Extremes and counts equal; means within 4e-5 |
| Old entries raise nothing, recent ones do, overdue ones remind | By hand; random edits of 60 sums, then each alarm's state against the newest value, in three runs, two with faults | 1 of 540 states was wrong: find 4 |
| LL and HH of a calibration raise within 5 s | Five steps, through a falling chain and a weir's curve | 1 s each; 11 s for a formula of two gauges, as announced |
| Expressions are parsed, and limited | Code, cycles, 3,000 parentheses, an exponential chain | Refused |
| A confirmed write survives a backup | All disks erased and restored; 172 series, the loads and the formulas' history compared; a damaged object; a cursor from after the snapshot | Equal; detected; told that any row may have changed |
| Dashboard and report | Four plots, the form on a phone, reports of the 1960s and of today | See find 7 |

## Finds

| | Find | State |
|---|---|---|
| 1 | MQTT published a loaded archive value by value, at 5,600 a second, and the dam's live computed sensors got no message meanwhile. | Fixed: old entries are one changed range. Rechecked. |
| 2 | A formula whose manual input had passed `max_age` had no value, so its limits could not raise, and no alarm said so. A `no_data` rule for it did nothing. | Fixed and rechecked |
| 3 | A logger's next cumulative file restored a withdrawn value, and was refused for ever after a correction. | Fixed and rechecked. A write that has only such rows behaves as before. |
| 4 | A formula's row that lacked an input counted as evaluated. With the weirs of a sum entered one after the other, only the newest day could raise an alarm. | Fixed, with tests that failed before |
| 5 | `load_readings` stored the times 45000.0 and 20240313 in 1970. | Refused now |
| 6 | `read_readings` raised `IndexError` on a range whose entries were all withdrawn. | Fixed meanwhile by its author |
| 7 | A sensor without an interval was shown as overdue; a mistyped `--register` made a dam silently; a lone `z` gave an obscure error; the history did not name an edited attribute; `formula set` needed the expression to change a constant; limits showed a hysteresis of 4e-12. | Fixed and rechecked |
| 8 | A recent entry other than the newest is corrected to a value beyond a limit, and raises nothing. | Known issue |
| 9 | A gauge that reads infinity makes its calibration `invalid`, with no alarm. | Known issue |
| 10 | A limited token cannot enter readings for an id that another dam had before. | Known issue |
| 11 | The byte counts of `verify-backup` and `restore` omit entries. An isolated reading is one pixel in the report's plots. | Open, and cosmetic |

## Times

The machine's load average was 17 to 66, so these show only that nothing is slow by an order of magnitude.

| Request | Time |
|---|---|
| 60 years of hourly values as 1,000 points: entered; linear; squared; a sum of eight | 0.06 to 0.09; 0.09; 0.15; 2.5 s |
| 3,000 calibrations of entries: `formula import`; `latest`; `extremes` | 3.2; 0.2 to 2.3; 1.6 to 4.4 s |

## Not checked

Edge collectors, partitions, five replicas, retention, notifications, rates of change, and the three measures at full size.
