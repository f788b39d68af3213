# N172: a reboot kept the wrong timestamps of a pause that the system clock had shown

**Known from** the README's known issues. In an outage, a sensor's machine paused for 20 s, a time daemon corrected its system clock, and it rebooted. The samples from the pause to the reboot were `ok`, and 20 s early.

**Cause.** After a reboot the samples kept their offset unless a reply had contradicted it. The step of the system clock was recorded, but not used.

**Fix.** If a system clock that agreed with link time steps forward by over 0.9 s, and by more than drift explains, a reboot gives up the outage's samples. Without a reboot, the next reply decides as before.

**Cost.** If that step was a fault of the system clock, and the machine reboots in the same outage, correct samples are `lost`.

**Open.** Without such a step, the flash is exactly as after a reboot without a pause, whose samples must be kept. Likewise, a pause in an outage in which all the cluster's machines reboot gives the same replies as a step of link time. A correction by a slew is missed too, as a model that tested this fix showed with 3 s at 8%: the mark keeps only the last change of over 0.3 s. `test_pause_corrected_by_a_slew_before_a_reboot_shifts_no_timestamp` is the expected failure.

**Tests.** `test_reboot_in_an_outage_loses_samples_only_after_a_corrected_pause`, and `tests/firmware/test_clock_mark.py` for C. On real processes both sensors gave `lost`, where the earlier C sensor had 10 readings 7 s early. A reboot without a pause lost none.
