# A step of link time in an outage makes the whole backlog `lost`

**Found by** a model that tested the fix of K16. After a step of the nodes' clocks by -1 s in a gateway outage of 60 s, each sensor delivered 62 or 63 `lost` rows. A forward jump of a sensor's clock by 1.2 s did the same.

**Cause.** Every change of the offset was attributed to the sensor's clock. For a jump below 1.5 s, the required stall was rounded to 0 s, which no stall could match.

**Fix.** A change of up to 5 s, which a gateway follows, keeps the timestamps. So does a decrease of up to 60 s without a stall, which the sensor's clock cannot cause. A jump requires a stall of at least 1 s. Drift is now corrected from 0.5 s, not 0.9 s, since a centred input adds another 0.5 s.

A gateway without voters also cost 10 s of samples from before each pause of a sensor. Its replies now count as verification (`test_replies_of_a_gateway_without_voters_verify_samples`).

**Rejected.** Reporting steps in the time reply needs a new datagram format, and a restarted gateway does not know them. The sensor's system clock is no witness: NTP steps it after a pause too.

**Cost.** This undoes K16 for pauses of up to 5 s in an outage: the later samples of that outage are early by the pause, as in 0.2.0. That affects one machine by seconds, whereas a leap second would lose the backlog of every sensor. A gain of 0.5 to 0.9 s that is too fast for drift also stays uncorrected.

**Tests.** `test_step_of_link_time_in_an_outage_keeps_the_backlog` for each sensor, `test_short_forward_jump_in_an_outage_makes_no_sample_lost` and `test_gain_of_over_half_a_second_is_corrected`. The pause of 1.5 s is now expected to fail.

That was still worse than 0.2.0: a model that tested the second fix stepped link time back by 10 s in an outage, and let the sensor stall for 1.4 s. The whole outage was `lost`, in 8 of 8 sensors.

## Clock references

**Cause.** The offset between two clocks cannot show which of them moved, so every threshold lost a step's samples or misstamped a pause's.

**Fix.** A time reply carries link time's offsets from the raw clocks of the gateway and three voters, each with an id of its boot. The sensor keeps them in its clock mark. Their median change is the step, and the rest is the sensor's own. A step of any size now keeps every sample, and a pause from 0.9 s misstamps none. The sensor's system clock is used in one direction only: from the step at which it came to agree with the new link time, the samples have that time. A prefix of the nonce requests the references, so other subscribers get the reply of 0.2.0.

**Rejected.**
- A total of steps in the gateway. Large steps happen at its restart, which forgets the total. Offsets from raw clocks need no state.
- `CLOCK_BOOTTIME` as the reference. A time daemon slews it, so a slew of all nodes would look like a pause of every sensor.
- Keeping the samples before a step of the sensor's system clock. A system clock that ran through the pause reads the same as one that NTP corrects minutes later, and then those minutes are misstamped.

**Cannot be fixed with these clocks.** If all of a sensor's clocks pause, its reads are the same wherever in the outage the pause was. Each sample has two possible times, so it is `lost`. [Using the instrument as a clock](K16-paused-clock-in-an-outage.md#locating-the-pause) misdated samples.

**Cost.** A reply has 64 more bytes. A pause of 0.9 to 5 s now makes its outage `lost`, where it misstamped the later part.

**Results** on real processes, one run each, with the gateway down for about 35 s:

| Fault | Sensor of 0.2.0 | Python | C |
|---|---|---|---|
| A stall of 1.4 s, and a step of +10 s | 11 lost | 0 lost | 0 lost |
| The same with +3 s | 4 lost | 0 lost | 0 lost |
| The same with -10 s | 0 lost | 0 lost | 0 lost |
| All clocks pause for 3 s | 21 wrong, 4 lost | 0 wrong, 37 lost | 0 wrong, 37 lost |
| Only the monotonic clock pauses, for 20 s | 21 wrong, 21 lost | 0 wrong, 34 lost | 0 wrong, 33 lost |

`lost` includes the seconds of the pause or step itself.

**Tests.** `test_step_of_any_size_after_a_stall_makes_no_sample_lost` and the four after it, and for the C sensor `test_step_of_link_time_in_an_outage_keeps_the_backlog`.
