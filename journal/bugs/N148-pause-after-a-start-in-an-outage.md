# N148: a sensor that starts in an outage misdates the samples before a pause

**Found by** a model that tested sensors' clocks. It stopped a sensor while its link worked, started it in a radio outage, and paused its machine for 30 s. The samples from the start to the pause were `ok`, and 30 s late, in Python and in C. Since [N123](N123-changed-flash-file-hid-a-pause.md)'s fix the C sensor also does so after a `touch` of its flash file, where they had been `lost`.

**Cause.** A verified reply clears the clock mark, and only a synchronized sensor creates one. After such a start there is no offset to compare with the next reply's.

**Fix.** While all samples are verified, the clock mark saves the offset. The next process of the same boot continues that mark, with its downtime as a stall, so a pause or a jump is handled as in any outage. Three rules keep ordinary starts as they were:

- Without such a fault, the samples get the new offset, since the saved one can be days old. [N171](N171-drift-after-a-start-in-an-outage.md) corrects their drift.
- If the first subscription is answered, the saved offset is not compared. Otherwise a pause in the downtime would make the first sample and the downtime `lost`.
- A step of the system clock in the downtime counts as before the first sample, so a pause that was corrected there costs nothing.

**Cost.** One write per minute. After an uncorrected pause in the downtime, the samples of a start in an outage are `lost`: nothing shows that the pause preceded them.

**Tests.** `test_pause_after_a_start_in_an_outage_shifts_no_timestamp`, `test_jump_after_a_start_in_an_outage_shifts_no_timestamp`, `test_clock_change_before_a_start_makes_no_second_lost`, and for C `test_pause_after_a_start_in_an_outage_makes_its_samples_lost`.

On real processes, the finder's script gave `lost` for both sensors where the earlier C sensor was 30 s late.

**Open.** If the machine has rebooted since the last reply, no offset of its clock exists. The downtime counts towards the 200 ppm that are taken for drift.
