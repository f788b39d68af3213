# N265: a device that had been off since before its installation was never collected

**Found by** a model that tested redating, as one unexplained run. It repeated in 4 of 5 runs with a restore, and once without.

**Symptom.** After `replace-sensors`, the device started with `--reassign-flash`. It reported, and then delivered nothing until `dead_link` was raised.

**Cause.** A device withholds its downtime until the first second of that is requested. That second preceded the installation. A new collector, which the redating had started, requested the installation's own seconds first, and its retries used up the sensor's duty cycle in every frame.

**Wrong guess.** N213 had just made the earlier samples the last need. Without that change the device stalled too, because blocks ahead of the frontier precede a backlog. A simulation on an ideal radio showed nothing; it needs the `fsk` profile and a restart just after the first report.

**Fix.** After a missed slot, a sensor with outstanding samples from before its installation is asked only for those and for urgent blocks, until it answers. A newly reassigned flash doubts no downtime, in Python and C, since no collector has anything at its new address. Otherwise its stream would wait for the whole flash.

**Cost.** While such samples are outstanding, a lost packet delays the sensor's other blocks by a frame.

**Tests.** `test_device_whose_downtime_began_before_its_installation_is_collected` and `test_reassigned_flash_withholds_no_downtime`. The C half has no test.
