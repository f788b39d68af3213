# N236: a forward jump in the downtime made a whole outage `lost`

**Found by** a model that tested [N148](N148-pause-after-a-start-in-an-outage.md)'s fix. A sensor's clock gained 1.2 s or 4 s while it was stopped, and it started in a radio outage. With a slow start-up or a second restart, all samples of the outage were `lost`. Before that fix they were `ok`.

**Cause.** The downtime was stored as a stall. With any other stall of the jump's length, the jump fitted several, and every sample was given up.

**Fix.** The downtime includes the start-up, and is derived from the mark's `start` and `restart_end`. So the stall fields locate a later stall, and the samples after it are kept. The few samples of the start-up get the new time, as when the first subscription is answered.

**Open.** The samples between the downtime and a later stall that fits the jump are still `lost`, and all of them if two later stalls fit. A jump in the later stall gives the same measurements, so keeping them, as before N148, misdates them in that case. The suspend total would not settle it, since a virtual machine's clock jumps without a suspend.

**Tests.** `test_jump_in_the_downtime_before_a_slow_start_up_makes_no_sample_lost`, `test_jump_in_either_of_two_downtimes_keeps_the_samples_after_them`, and for both sensors `test_samples_after_every_possible_time_of_a_jump_are_kept`. Expected failure: `test_jump_in_the_first_of_two_downtimes_makes_no_sample_lost`.
