# N225: `import` refused pandas' pivot tables, and kept single-precision overflow codes

**Found by** a model that tested the clients.

**Symptom.** A file that begins `sensor,a,b` and `timestamp,,` gave "found no time column". 0.2.0 imported it. And 9.9e37 in a `float32` Parquet column was imported as a reading.

**Cause.** Since F3's fix, a column with a label's name cannot be the time. A `float32` does not hold that code exactly.

**First fix.** A row with only a time's name renamed the column above it. A model that tested it was still refused with the index `measured_at`, and `--time-column sensor` gave one sensor per cell.

**Fix.** The column of `--time-column`, or a first column with the table's only dates, is no label. Codes are compared in the column's precision.

**Tests.** `test_pivot_table_of_pandas_has_its_times_under_the_name_of_its_columns` and `test_overflow_code_is_missing_in_single_precision`.
