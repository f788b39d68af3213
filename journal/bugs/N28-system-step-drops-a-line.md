# N28: a step of a sensor's system clock in an outage drops a piped line

**Found by** a model that tested the [clock references](K16-step-of-link-time.md#clock-references). With one line a second, the line at the step was never delivered, and a second at the outage's end was `no_reading`.

**Cause.** A step moved the end of each sample's input from 0.1 to 0.5 s after it, in case the step had corrected a pause. One input then had two lines, and a later one none.

**Fix.** That rule is deleted, so the system clock has no effect on sampling.

**Rejected.** Ignoring the system clock in the stamping too. It counts there only after the offset to link time has changed, and without it a pause makes the whole outage `lost`.

**Cost.** If the step did correct a pause, a piped line after it can be stamped up to 1.4 s off, as after a jump. `test_piped_line_after_a_corrected_pause_is_stamped_within_a_second` shows 1.16 s and is expected to fail.

**Test.** `test_step_of_the_system_clock_in_an_outage_drops_no_piped_line`.
