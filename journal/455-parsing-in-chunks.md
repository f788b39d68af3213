# Parsing recordings in chunks

## Problem

`load` must read what `import` reads, in memory that does not grow with the file. The importer infers from whole
tables: roles, the date format, the decimal separator, overflow codes (from a column's maximum), the repeated hour
(from the order of rows) and ids (from all files). It held every cell as text, and refused files over 1 GiB.

## Options

| Option | Verdict |
|---|---|
| A second, streaming parser for clean files | Two implementations that disagree on exactly the hard files. Not built. |
| Map the text columns from disk, and keep whole-table inference | Bounded for wide tables. A long table still needs several arrays of one entry per row: 2 GB each at 263 million. Not built. |
| Treat each chunk as a file | Silently wrong: a chunk dated only 01/01 reads as day-first, and 9999 is an overflow in one chunk and a value in the next. |
| Infer from an evenly spaced sample of the file | Reads every file twice, and still has to verify each chunk. Not built. |
| **The first chunk decides; later ones confirm, or are refused** | Chosen. `import` uses it too, so the two commands agree by construction. |

What needs the whole table is handled where it arises:

| Inference | Across chunks |
|---|---|
| Roles | Fixed by the first chunk. *Empty*, *constant* and *comment* are decided again. A skipped column that turns into readings is refused, with `--include`. |
| Date format | The candidates only narrow. If a chunk is still ambiguous, a second reader looks ahead until one decides. |
| Decimal separator | Inferred from the chunk plus 100 earlier rows that have one. Another result is refused. |
| Overflow codes | Spilled as values, and dropped on reading once the column's maximum is known |
| Repeated hour | A series' last rows in that hour move to the next chunk. |
| A zone in a footer | Refused if earlier chunks used another |
| Ids | Named after the last chunk |

Lines come from one buffer. Arrow parses an 8 MB block of complete records, and Python parses any other block, after which
Arrow takes over again. Before, one odd line sent the whole file through Python.

Samples go to one temporary file in blocks of a series, as LZ4 of time steps, line steps and values (8 bytes a value). A
sweep over the blocks' first times merges them, so even one sensor need not fit in memory.

`tests/importer/test_chunks.py` compares chunks of 30 to 101 rows with one chunk. The shared cases, the three logger files and
179 variants of three samples gave the same bytes or the same error as at `841555a1`, each with two sets of options.

## Speed

Wall and CPU seconds of parsing on a busy machine, so the ratios matter more than the values.

| Change | Input | Before | After |
|---|---|---|---|
| Spill a chunk's groups at once, and read blocks at once | Long Parquet in time order, 17.5 million | 9.2 s (profiled), and 2.6 s per reading pass | 5.4 s, and 0.6 s |
| Overlap reading, parsing and spilling | The same | 5.4 s | 2.8 s |
| Parse several files at once | 8 TOA5 files, 21 million | 7.1 s (profiled) | 4.5 s, with 8.4 s of CPU |
| Read wide Parquet 128 columns at a time | 2,000 columns, 88 million | 14.5 s, 2,201 MiB | 5.5 s, 632 MiB |

Wrong guess: three threads for the checking pass. Its blocks are small, so the threads queue for the interpreter's lock, and the
pass took 2.4 s instead of 0.8 s on the long file.

## Three wrong answers found on the way

- Integers under an unknown name, each of which has one period, were readings, which merged numbered instruments. Nothing in the data
  tells them from a rising count, so they are now ambiguous unless the name has a unit, a digit or the word for a quantity.
- Arrow's cast of a Parquet decimal missed the nearest float for 14 to 19% of values under 5. It now goes through text.
- A typed file's last value was skipped as truncated if it was short, as `-3.5` after `8714.5` is.

## Left

- A line is held whole, so a large file with no line break needs its size in memory.
- A first chunk whose numbers are all ambiguous, such as `1,234`, asks for `--decimal` even if a later chunk would decide.
- Ids under a name such as `Level` or `P1` are still readings unless they recur.
