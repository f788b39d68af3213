# What the importer takes as evidence

## Problem
Release 0.1.0 misread or refused eleven small files in the layouts of real instruments (`tests/importer/cases`). It assumed one header per file, ignored the text around it, and identified a sensor by its column name alone.

## Decisions
**A file is a sequence of tables.** Rows under equal headers form one table, so date formats and the repeated autumn hour are still inferred from all of them. Remapping columns by name inside one table was rejected: units, the station and the zone can change with the header too.

**A stated zone overrides `--timezone`.** The option is often meant for the other files of the same import. A statement that is not exactly one zone stops the import.

**Truncation.** Without a final line break, `41` may be a reading or the start of `414.5`.

| Rule | Objection |
|---|---|
| Always drop the last line | Editors often omit the break, and so does one of three real logger files. |
| Drop only short rows | A cut inside the last cell passes. |
| **Drop short rows; drop the last cell in a Campbell table, or if it is shorter than the 20 above it** | Chosen. A cut cell of a plain CSV file still passes if the column has shorter numbers. |

**Positive overflow codes.** 7999 is also an ordinary reading of a vibrating-wire gauge, so it cannot join the list of negative codes. It counts as a code only outside the range of its column.

**Serial numbers.** Splitting by serial number would cut a series wherever a logger was replaced. Within a named station, loggers are told apart only if their times overlap.

**The recorded interval is not the default.** A scenario has a row per second, so a year of minutes of 20 sensors would be 630 million cells, which 0.1.0 imports as 10.5 million. `field` refuses the compact form, `plan` expands one period of it, and `--keep-interval` expands all of it.

## Check
475 respelled variants of nine of the files (other delimiters, encodings, dates, titles, totals) gave no crash. Of those that should keep their content, none gave a wrong value. Other encodings without `--encoding`, full-width digits, units inside cells, total rows and ambiguous dates were refused with their cause. Two Campbell files without a final line break lost their last cell, with a note.
