# N171: drift after a start in an outage was not corrected

**Found by** the model that fixed [N148](N148-pause-after-a-start-in-an-outage.md), from the code. In virtual time, a sensor started in an outage of 8,000 s, and its clock drifted by 1.55 s. Its first samples were `ok`, and up to 2.1 s off.

**Cause.** All samples of such a start got the offset from the end of the outage.

**Fix.** The saved offset gives the mean rate since the last reply. If the samples' share of that drift exceeds 0.5 s, each gets the interpolated offset. This is skipped if the system clock has agreed with the new link time since the start: the difference then arose in the downtime.

**Tests.** `test_drift_after_a_start_in_an_outage_shifts_no_timestamp`, and `tests/firmware/test_clock_mark.py` for C. It was not run on real processes, where it takes an outage of over 40 minutes.
