# N196: `import` gave a sensor another sensor's timestamps

**Found by** a model that tested the clients.

**Symptom.** Under `Date,PZ-1,Date2,PZ-2`, all readings of PZ-2 got the times of `Date`, with exit status 0.

**Cause.** The digit made `Date2` no name of a reading's time, so `Date` won. `--time-column Date` took the first of two columns of that name, and the error about several time columns advised it.

**Fix.** After the selection, another column with the name of the date or the clock time, apart from a duplicate's suffix, must have the same cells. An option still outranks a column of another name. The errors say to split the file.

**Test.** `test_adjacent_pairs_of_time_and_value_must_share_their_times`.

**Regression.** A model that tested the fix had `Column1,Column2` refused, because a reading of 45000 could be a serial date. Numbers now count as times only under a time's name. It also found that `Date_PZ2` and `timestamp_right` were missed. Varying dates between other columns are now refused if their name is empty or contains the time column's.

**Second regression.** The next tester had nine ordinary layouts refused, such as `Date,Level,Updated,Comment`. The name must now also have a number or a join's suffix (`test_dates_with_another_meaning_are_no_time`). So pairs under `Date` and `Date of flow` still share the first times, with a note. It also found that `logged_at` outranked pandas' unnamed index, which is now ambiguous.
