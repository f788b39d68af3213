# A step of link time in an outage makes the whole backlog `lost`

**Found by** a model that tested the fix of K16. After a step of the nodes' clocks by -1 s in a gateway outage of 60 s, each sensor delivered 62 or 63 `lost` rows. A forward jump of a sensor's clock by 1.2 s did the same.

**Cause.** Every change of the offset was attributed to the sensor's clock. For a jump below 1.5 s, the required stall was rounded to 0 s, which no stall could match.

**Fix.** A change of up to 5 s, which a gateway follows, keeps the timestamps. So does a decrease of up to 60 s without a stall, which the sensor's clock cannot cause. A jump requires a stall of at least 1 s. Drift is now corrected from 0.5 s, not 0.9 s, since a centred input adds another 0.5 s.

A gateway without voters also cost 10 s of samples from before each pause of a sensor. Its replies now count as verification (`test_replies_of_a_gateway_without_voters_verify_samples`).

**Rejected.** Reporting steps in the time reply needs a new datagram format, and a restarted gateway does not know them. The sensor's system clock is no witness: NTP steps it after a pause too.

**Cost.** This undoes K16 for pauses of up to 5 s in an outage: the later samples of that outage are early by the pause, as in 0.2.0. That affects one machine by seconds, whereas a leap second would lose the backlog of every sensor. A gain of 0.5 to 0.9 s that is too fast for drift also stays uncorrected.

**Tests.** `test_step_of_link_time_in_an_outage_keeps_the_backlog` for each sensor, `test_short_forward_jump_in_an_outage_makes_no_sample_lost` and `test_gain_of_over_half_a_second_is_corrected`. The pause of 1.5 s is now expected to fail.

Still open, and worse than in 0.2.0: a model that tested the second fix stepped link time back by 10 s in an outage, and let the sensor stall for 1.4 s. The whole outage was `lost`, in 8 of 8 sensors.
