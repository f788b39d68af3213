# N256: two short stalls after a jump in the downtime make a whole outage `lost`

**Found by** a model that tested [N236](N236-jump-in-the-downtime-lost-the-outage.md)'s fix. A sensor's clock gained 1.2 s or 2 s while it was stopped, it started in an outage, and its machine was busy for a while. All samples of the outage were `lost`, in Python and in C. Before [N148](N148-pause-after-a-start-in-an-outage.md)'s fix they were `ok`, within 0.8 s.

**Cause.** A delay of over 0.3 s is a stall, and is stored in whole seconds. It fits any jump of up to 2.5 s. The clock mark locates only the longest stall, so if two fit, no sample is known to follow the jump.

**Open; no fix was implemented.** With the end of the last stall in the mark, the later samples could be kept. That changes the mark's layout in both sensors, and there was no time to test it before the release. The earlier samples would stay `lost`, as in N236. Stalls in microseconds would exclude more of them, and change the layout too.

**Test.** Expected failure: `test_jump_in_the_downtime_keeps_the_samples_after_two_short_stalls`.
