# F6: a duplicate row moved readings by an hour

**Found by** a model that tested input files. A file that ended in the repeated autumn hour had one row twice.

**Cause.** Any single step that did not advance was taken for the clock change.

**Fix.** A step back must fit the sampling interval, or be followed by rows after that hour. A row that repeats an earlier time and value needs both. This first version refused the script's control, whose clock goes back after a gap, so a step back that gives an earlier time another value also counts.

**Cost.** A constant series with a gap at the change is refused.

**Tests.** `test_a_duplicate_or_unordered_row_is_no_clock_change` in `tests/importer/test_ambiguous_files.py`. The script exits 0.
