# F3: the clock time came from the wrong cells

**Found by** a model that tested input files. A duration column, an AM/PM column, `1500` and `15:00-16:00` gave wrong times.

**Cause.** The first column with a colon was the clock time, even if excluded. Without one, the date stood alone. A period's end was read as a UTC offset.

**Fix.** The clock column needs a name that means the time of the reading. Otherwise the import asks for `--time-column`, which can now name it, or `--exclude`. An `AM/PM` column is part of the time. `08:00-09:00` is refused unless the column rules out periods.

**Cost.** A clock column with an unknown name needs an option.

**Tests.** `test_the_time_comes_from_the_columns_that_name_it` and `test_an_ambiguous_time_needs_an_option` in `tests/importer/test_ambiguous_files.py`. The script exits 0.

**Regression.** A model that tested the fix found that a timestamp whose first 20 rows were at midnight counted as a date, so `Local time`, `hour` or a humidity `HR` became its clock. Midnight is now a time if the column's name says so, or if any later row has another time. A clock column in the same zone that contradicts it needs an option. `Klokke`, and clock times under a zone's name such as `UTC`, are read again. `Date,Start time` still needs `--time-column`: it could be a pump's start. See the tests with `midnight` in their names, and `test_an_unambiguous_time_needs_no_option`.
