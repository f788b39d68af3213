# N126: readings became sensor ids

**Found by** a model that tested the operator's tools. `Time,Reading,Temperature,Gauge` with integers under `Gauge` gave one sensor per row, which 0.2.0 read correctly. `Time,Reservoir,Channel` gave the sensors `12.30`, `12.31` and so on.

**Cause.** [F1](F1-merged-stations.md)'s fix took any integers under a label's name for ids if the table had a value column. `Channel` was always the sensor column.

**Fix.** Such a column is a label only if two of its values share a time. Integers that never repeat are readings, and anything else exits 2 and names `--sensor-column`. We first considered repetition alone, but a long recording repeats its readings too.

**Tests.** `test_numbers_are_ids_only_if_they_share_a_time` and `test_integers_that_never_repeat_*` in `tests/importer/test_ambiguous_files.py`.
