# F7: byte order marks inside a file merged or split series

**Found by** a model that tested input files. Concatenated TOA5 tables merged two stations, and concatenated exports split a sensor.

**Cause.** Only the first mark was removed, so later signatures and headers did not match.

**Fix.** `iterate_rows` removes a mark at the start of any record, for inventories and rule files too. Writers quote an id that begins with one.

**Cost.** None.

**Tests.** `test_each_concatenated_file_may_have_a_byte_order_mark` in `tests/importer/test_ambiguous_files.py`. The script exits 0.
