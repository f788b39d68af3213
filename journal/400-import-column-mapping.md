# Import maps columns, and refuses what is ambiguous

## Problem

At `5d861fb`, word lists decided whether a column named a sensor or gave its state, and overlap tests decided whether two loggers were one series. `Well` of `Wet` and `Dry` merged two wells, and `Date,Level,Date of flow,Flow` gave the flow the level's times. Both needed no fault and gave only a note. Each earlier fix had added words to a list.

## Options

| Option | Result |
|---|---|
| More words | Not tried again. `Drain` of `muddy` and `silty` and `Well` of `Wet` and `Dry` have the same form and opposite meanings. |
| A mandatory mapping file | Not built. Every file in `tests/importer/cases` would need one, although none is ambiguous. |
| A role from an option or a conventional name, and everything else constant for each sensor | Chosen |

A constant column and a line above the header are now the same thing: a property of a series. If the parts of one sensor differ in a property, `--sensor-column KEY` separates them and `--exclude KEY` joins them. One test passes the options from each error back to the importer, and checks both results.

Deleted: the lists of states, acquisition modes, calendar periods, metadata keys and words about time; the shape of a tag; the tests for cyclic or simultaneous numeric ids; logger replacement and channel changes by overlap; the ranking of time columns by name; offsets told from periods by their distribution; runs of short rows.

Kept: the row order in the repeated hour, which refuses unless the order decides; the choice of the header row; and a list of names for quality codes and comments, because most typed files have such a column.

## Size

`importer/` went from 3,307 to 3,021 lines. The review expected about 470 fewer. The difference is largely new code: the mapping with its messages, `--include`, and the files of U7. The remaining inference serves layouts that the case files require.

## Wrong guesses

- I first exempted no cell from "constant". A real Campbell file has a text variable that is `NA` until its probe answers. Ignoring missing markers everywhere then merged `NA` with `NB`, so only Campbell tables do that.
- A column of only `NAN` looked like an empty column. It is an instrument that failed, and a real file has six, so only blank columns are skipped.
- A constant second date looked safe to skip. In a file of one day, the constant one is the date of the readings.
- Scanning each text column for numbers made the long file 13% to 25% slower. Scanning its distinct cells removed that.

## Checks

The earlier case files and the three logger files give the same `sensors.csv` and `readings.parquet` as `5d861fb`, byte for byte. All cases of `misread_files.py` pass unchanged.

CPU seconds of `rokstad import`, alternating, on a busy machine. The differences are within its noise.

| File | `5d861fb` | Now |
|---|---|---|
| TOA5, 400 rows | 2.69, 3.24, 1.76 | 2.35, 2.89, 3.45 |
| Wide, 525,600 rows of 20 sensors, 87 MB | 11.88, 8.75, 8.22 | 9.33, 8.83, 9.40 |
| Long, 2 million rows of 100 sensors, 100 MB | 5.96, 6.12, 5.68 | 5.74, 5.55, 6.42 |

About 1 s of each is Arrow importing pandas, which only the development environment has.

## Limits

- Integer ids under an unknown name, as in `time,Anchor,Load`, are read as a sensor. Nothing tells them from integer readings, unless two rows share a time, which is an error. The printed mapping shows it.
- A property that only some of a sensor's files have contradicts nothing.
- Of two header rows that both lack a time's name, the first gives the names and the second the units, as before.

## Streaming

`extract_series` first builds a `ColumnMapping`, and then parses by it. A loader can map its first batch and reuse the roles. It must then check in each batch that constant columns stay constant, that empty ones stay empty, and that quality codes stay integers. No step compares the time ranges of series any longer.
