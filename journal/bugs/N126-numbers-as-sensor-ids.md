# N126: readings became sensor ids

**Found by** a model that tested the operator's tools. `Time,Reading,Temperature,Gauge` with integers under `Gauge` gave one sensor per row, which 0.2.0 read correctly. `Time,Reservoir,Channel` gave the sensors `12.30`, `12.31` and so on.

**Cause.** [F1](F1-merged-stations.md)'s fix took any integers under a label's name for ids if the table had a value column. `Channel` was always the sensor column.

**Fix.** Such a column is a label only if most of its values share their time with another, or if they recur in a fixed order. Anything else exits 2 and names `--sensor-column`. We first considered repetition alone, but a long recording repeats its readings too.

**Regression.** The first fix took integers that never repeat for readings, and one shared time for proof of ids. A model that tested it merged four piezometers, in files of one round each, and had instruments that are read in turn refused. That guess is gone, so the reported file now exits 2.

**Tests.** `test_numbers_*` in `tests/importer/test_ambiguous_files.py`.
