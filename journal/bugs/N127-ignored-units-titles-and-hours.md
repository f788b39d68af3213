# N127: a unit, a title or an hour was ignored

**Found by** a model that tested the operator's tools. Each file exited 0.

| File | Result | Cause | Fix |
|---|---|---|---|
| `Time,Level,Unit` with m and then cm, or `UOM` | One series | Units were read only in a long table, and only under `unit` | They split a table's only column of readings. With several columns a change exits 2. |
| Two tables under `PZ-1` and `PZ-2` | One series | Only lines with a key were compared | A line with only a tag is compared too, and a difference exits 2. |
| `Date,HH,MM` | Readings at midnight | `HH` was no clock's name, since it is also a limit's | Before `MM` it is, and exits 2 like `Hour`. |
| `utc_offset` of `2`, with `--timezone` | The note said that the column was read | The note preceded the parsing | The note counts the rows in which it was ignored. |

**Tests.** The last three in `tests/importer/test_ambiguous_files.py`.

**Regressions.** A model that tested the fix had `RTU-4` under `Unit` replace the `m` of `Level (m)`, and files titled `Jan-2024` and `Feb-2024` refused. A unit in the header now prevails, except over a long table's `unit` as before, and a period is no tag.
