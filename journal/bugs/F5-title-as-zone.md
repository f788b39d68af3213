# F5: a word of the title overrode --timezone

**Found by** a model that tested input files. `Time series of the WEST abutment` and `Times are local and not UTC` set the zone.

**Cause.** Any zone on a line with the word "time" was a statement.

**Fix.** Text states a zone only if all its other words are from a short list, as in `All times are in CET`. This also holds for labelled values and the time column's name. Any other mention yields to `--timezone`, and exits 2 without it. A list of negations was rejected, because an unknown word would then give a wrong time.

**Cost.** Wordy statements such as `Time zone: Central European Time (CET)` need `--timezone`.

**Tests.** `test_an_ambiguous_time_needs_an_option` in `tests/importer/test_ambiguous_files.py`. The script exits 0.

**Regression.** `DateTimeUTC`, `Start time UTC` and `UTC (no daylight saving)` were refused. Names are now split at camel case, and words that cannot qualify a zone are ignored. A denial of summer time is ignored only beside a fixed offset. `test_an_unambiguous_time_needs_no_option` covers them.
