# N123: after a `chmod` of its flash file, the C sensor misdated a paused outage

**Found by** a model that tested sensors' clocks. In a radio outage, the machine paused for 10 s, and the sensor was restarted after a `chmod`. Every sample from the pause to the restart was `ok` and 10 s early.

**Cause.** The C sensor resumed a changed file under a random clock id. It therefore trusted the offset in the clock mark, as after a reboot. The Python sensor was not affected.

**Fix.** It resumes the mark under the real clock id, so the next reply checks the samples. `record_rollback` makes the downtime `lost`, as in Python.

**Rejected.** Changing only the clock id would have given up all samples of the outage, also without a pause.

**Tests.** `test_chmod_in_an_outage_keeps_its_samples_unless_the_clock_paused`, `test_rollback_under_the_same_clock_gives_identical_symbols`.

**A long downtime.** A check of a touched flash file after over 496 s of downtime had ended at its script's timeout of 120 s. In two longer runs, with 500 s of downtime, the C and the Python sensor reported the downtime as `lost` and kept every sample. Collection took about 160 s with a `max_age` of 10 s.
