# F2: sensor ids were read as time zones

**Found by** a model that tested input files. Ids such as `US/PZ-1` or `PDT` merged sensors or shifted their times, also in Rokstad's own exports.

**Cause.** The zone column was chosen first, by the form of 20 cells, before options and column names were considered.

**Fix.** Excluded, value and label columns are assigned first. Another column is a zone only by its name, or if all cells are IANA names or `UTC+1`. Abbreviations ask for `--timezone`.

The round trip of an export had further faults: ids lost their outer spaces; `=a` and `'=a` were exported alike; `1,234` was ambiguous in `excel-semicolon`; a valid 9999 became missing; and gaps could lengthen the interval and move readings. The import now recognizes an export by its header, and the export escapes text that looks escaped.

**Cost.** A `raw` export of the id `'=a` has the same bytes as a `standard` export of `=a`, so no reader can tell them apart. It is read as the latter, with a note. A long export of slow sensors at different phases needs `--interval`.

**Tests.** `tests/importer/test_export_round_trip.py`, and `test_a_sensor_id_has_no_other_meaning` in `tests/importer/test_ambiguous_files.py`. The script exits 0.
