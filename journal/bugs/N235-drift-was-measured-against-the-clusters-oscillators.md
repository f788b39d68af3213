# N235: drift after a start in an outage was measured against the cluster's oscillators

**Found by** a model that tested [N171](N171-drift-after-a-start-in-an-outage.md)'s fix. A sensor without NTP started in an outage of 60,000 s, and the oscillators of the gateway and the node were 50 ppm slow. Its `ok` readings were 3 s late, in Python and in C. They had been right before that fix.

**Cause.** The correction used the offset without the change of the clock references, which includes the drift of their oscillators. If all those machines had rebooted, it corrected nothing.

**Fix.** It uses the change against link time, as for a sensor that did not restart. A change that is too fast for drift gets no correction.

**Rejected.** The median of zero and both estimates would also ignore a small step of link time. But it leaves a sensor uncorrected whose oscillator drifts like the cluster's, which needs no fault at all.

**Cost.** A step of link time below 200 ppm of the time since the last reply is taken for drift, as in any other outage.

**Test.** `test_drift_after_a_restart_is_measured_against_link_time`, for both sensors.
