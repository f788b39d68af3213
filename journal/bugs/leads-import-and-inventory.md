# Leads on imports and inventories

**Found by** a model that read the importer. Each one reproduced as a failing test.

| Lead | Cause | Fix | Cost |
|---|---|---|---|
| `24.03.13` was read as 2013 | `%y.%m.%d` was no candidate | It is one, as with slashes and hyphens | Such dates usually need `--date-format` |
| A removed column shifted values | Every short row was padded at its end | One run of several short rows exits 2, unless `--pad-short-rows` is given | A single short row, or several runs, are still padded, with a note |
| Ditto marks swallowed a row | Two lone quotes enclose a valid CSV cell | A cell that begins and ends at cell boundaries is refused, in recordings, inventories and rule files. So is a ditto mark as a name. | None |
| `Date installed` won over `Reading date` | A name only had to begin with "date" | The whole name must mean the time of the reading; a tie asks for `--time-column` | An option for files with two such columns |
| `Point ID`, or `parameter` beside `instrument`, merged series | As [F1](F1-merged-stations.md) | The same | The same |
| `--start` ignored the file's zone | It knew only `--timezone` | Without that option it uses the files' zone, and exits 2 if they have several. `2024-03-13+01:00` is refused. | None |
| `Error bound (m)` was ignored | It became an attribute | Numeric columns match without separators and units. A unit other than the field's exits 2. | `Z (ft)` must be converted or renamed |

Variants of seven sample files (separators, letter case, date spellings, titles, empty rows) showed two more faults.
A rule's `type` and `severity` had to be in lower case, and `South` beside `SOUTH` split a series without a note.
One difference remains by design: without a final line break, a last cell that may be truncated is skipped, with a note.

**Tests.** `tests/importer/test_ambiguous_files.py`, `tests/importer/test_rule_file.py`, `tests/formats/test_inventory_file.py`.

**Regressions.** A model that tested the fix for `Error bound (m)` found two. `X (UTM32)` was refused as another unit; it is an attribute again, as is a `Z (m)` without the other axes. Such columns were also left out of the inference of the decimal separator, so `1,200` beside `0.05` became 1.2. The inference now uses the same columns as the parser, and that cell is refused as ambiguous.
