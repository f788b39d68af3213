# K16: a clock that pauses or drifts in a radio outage gives wrong timestamps

**Found by** a model that tested the core, from a caveat in `time.md`. After a pause of 20 s in an outage, all 30 later samples of that outage were `ok` and 20 s early.

**Cause.** A sample got link time whether or not a reply followed it. When a reply contradicted the clock, only the sample next to it was given up. Drift beyond 1 s and a forward jump below 600 s gave wrong timestamps in the same way.

**Fix.** The first sample without a reply writes a *clock mark* with the last verified offset. A contradiction, a long stall or a restart of the process moves the samples since the mark back to the local clock. The next verified offset then keeps, interpolates or abandons them (`devices/unverified_samples.py`, and the C host's file of that name).

**Rejected.**
- Storing every unanswered sample under the local clock. A power loss in an outage would lose the whole backlog, and each lost reply would use one of 1,984 run records.
- Giving up the outage whenever the error exceeds 1 s. At 20 ppm that loses every outage over 14 hours.
- Withholding unverified samples from the radio. The gateway already drops the packets of a clock that is behind.

**A gateway that pauses with the sensor** (`--mode machine`) still gave 114 wrong rows of 145. N21 has the gateway's part. A gateway can confirm samples until its next vote, so the mark starts at its last vote.

**Cost.** A pause that [the system clock does not locate](K16-step-of-link-time.md#clock-references) makes the outage's uncollected samples `lost`, those before it too, since nothing shows when it happened. A pause without an outage loses the samples since the gateway's last vote. Each run of lost replies costs two synced writes.

**Not detectable.** A pause below 200 ppm of the outage, and one in an outage in which the machine reboots or that began while the sensor was stopped. No second measurement of that clock exists, or none that differs from drift.

**Tests.** `tests/devices/test_unverified_samples.py` and `tests/firmware/test_posix_host.py`. The script `sensor_clock_in_outage.py` shows no wrong row with either sensor.
