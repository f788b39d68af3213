# F1: a site label merged different wells

**Found by** a model that tested input files. `Site:` above `Well:`, or a `site` column beside `station`, gave one series for two wells.

**Cause.** The header and the columns each supplied one label, the first that matched. A long table's station was stored as a serial number, so two stations in succession looked like a replaced logger.

**Fix.** A series carries every label of its header and its row. Series with one id are split by the labels in which they differ, so ids that were right do not change. A site alone no longer makes two loggers successors. A column that only looks like a label, a blank or ditto cell, and a label between records without a header exit 2.

Joining all labels into the prefix was rejected: it changes ids that inventories list.

**Cost.** Files with a varying column such as `Operator name` need `--exclude`. A label is recognized by its name, or by cells such as `PZ-1`. Any other text column is skipped with a note.

**Tests.** `test_every_label_*` and `test_an_ambiguous_file_is_refused_with_its_cause` in `tests/importer/test_ambiguous_files.py`. The script exits 0.

**Regression.** A model that tested the fix found one sensor split by a replaced `Logger ID`, and by a `channel`, `sensor_name` or `S/N` beside `sensor_id`. Varying `type`, `quality` and `message_id` columns were refused. Every label had counted as permanent. Loggers now follow the rule for serial numbers. Beside `sensor_id`, those three columns separate series only if they are concurrent. Numeric ones are dropped before rows are grouped, because the groups also determine the interval. `type` is accepted only with cells such as `auto` and `manual`, since `level` and `flow` must not merge. Numbered channels of one `sensor_id` that are never read at the same time cannot be told from radio channels; they merge, with a note.

**Unknown labels.** The same model merged `Weir: V1` with `Weir: V2`. The list of labels is longer, and other `Key: value` lines are now compared between a sensor's files. Differing tags or ids exit 2, and other differing words get a note. Splitting by every differing line was rejected, because `Weather: rain` would then name a sensor.

The tests from `test_only_a_successive_logger_*` on cover both.

**States and periods.** A model that tested the longer list found a sensor split by a column `Drain` of `open` and `closed`, and monthly files refused because `March 2024` has the shape of a tag. A bare subject with state words is now no label. If it also has other words, the import exits 2. Calendar periods count as metadata.

**Open.** A column of plain words under an unknown name, such as `Abutment` with `left` and `right`, merges series whose times differ. Nothing in the file tells it from `Weather` with `sun` and `rain`, and refusing both would refuse files that 0.2.0 read correctly. Equal times exit 2 as a conflict. `test_an_unknown_label_does_not_merge_series` is expected to fail.

A model that tested the state words found `type` of `wet` and `dry`, `Quarter point`, and a gauge `Active` merged, and the direction `NO` refused. States now count only under a subject's name, a period must end its name, and `active` and `NO` are no states. `Well` of `Wet` and `Dry` is still read as one well's state.

`Drain` of `muddy` and `silty` splits a series, since neither word is in the list of states. `test_sensors_that_are_named_by_states_are_not_merged` and `test_unknown_states_do_not_split_a_series` are expected to fail.
