# N213: after a move with `--reassign-flash`, live readings waited for the whole flash

**Found by** a model that tested the core under load.

**Symptom.** A device that had been off for over six block lengths delivered nothing of its new installation until it had sent its whole flash again: 115 s for one hour of samples. 0.2.0 took 40 s.

**Cause.** The fix of L2 collects the samples from before an installation. They had the same need as the installation's own backlog, and a need is served oldest first. The test of that order had a sensor that was not behind.

**Fix.** They have a need of their own, which is served last. It precedes the check of the sensor's share, or both kinds would meet again as `EXCESS`.

**Test.** `test_backlog_of_an_installation_precedes_the_samples_before_it`.
