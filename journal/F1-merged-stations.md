# F1: a site label merged different wells

**Found by** a model that tested input files. `Site:` above `Well:`, or a `site` column beside `station`, gave one series for two wells.

**Cause.** The header and the columns each supplied one label, the first that matched. A long table's station was stored as a serial number, so two stations in succession looked like a replaced logger.

**Fix.** A series carries every label of its header and its row. Series with one id are split by the labels in which they differ, so ids that were right do not change. A site alone no longer makes two loggers successors. A column that only looks like a label, a blank or ditto cell, and a label between records without a header exit 2.

Joining all labels into the prefix was rejected: it changes ids that inventories list.

**Cost.** Files with a varying column such as `Operator name` need `--exclude`. A label is recognized by its name, or by cells such as `PZ-1`. Any other text column is skipped with a note.

**Tests.** `test_every_label_*` and `test_an_ambiguous_file_is_refused_with_its_cause` in `tests/importer/test_ambiguous_files.py`. The script exits 0.
