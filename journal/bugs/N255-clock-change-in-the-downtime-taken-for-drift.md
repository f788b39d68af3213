# N255: a clock change in the downtime was spread over the following outage as drift

**Found by** a model that tested [N235](N235-drift-was-measured-against-the-clusters-oscillators.md)'s fix. A sensor's clock jumped or paused by 3 s while it was stopped, and it started in an outage of 20,000 s. NTP corrected its system clock 6 s later. Its first `ok` readings were 3 s wrong, in Python and in C. They had been right before [N171](N171-drift-after-a-start-in-an-outage.md)'s fix.

**Cause.** An agreeing system clock ruled out drift only if it had agreed since the start. Otherwise the change was spread over the whole outage.

**Fix.** The drift ends at the second from which the system clock has agreed with link time. No later sample is corrected. The limit of 200 ppm applies to that shorter interval, so a change that NTP corrects soon is not drift, and all samples get the new time.

**Rejected.** Cutting the correction off at that second, with the slope of the whole outage, would still misdate the samples before it.

**Open.** If the system clock never agrees, or only after the change has become slow enough for drift, a change in the downtime and a constant drift give the same offsets. That includes a step of link time. Correcting neither would bring back N171, which needs no fault.

A sensor that had unverified samples when its clock changed takes another path, which this fix leaves alone: a pause below 200 ppm of the outage is drift there, even if NTP corrects it.

**Tests.** For both sensors, `test_clock_change_in_the_downtime_is_not_corrected_as_drift` and `test_drift_after_a_restart_is_corrected_only_before_the_system_clock_agrees`. Expected failure: the first one's case `[3-None]`.
