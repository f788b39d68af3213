# N27: a slew of a sensor's clock in an outage misstamps or loses the outage

**Found by** a model that tested the [clock references](K16-step-of-link-time.md#clock-references). In an outage of 57 s, a slew of +2.5 s put 36 or 37 readings up to 2.1 s off, and one of -2.5 s made all `lost`. Release 0.2.0 misstamps those after the slew.

**Cause.** A time daemon slews `CLOCK_BOOTTIME` together with the system clock, and the sensor sampled by it. The gain looked like a step of link time, and the loss like a pause. No later stamping can be right: the sensor had taken too many or too few samples.

**Fix.** The sensor's clock subtracts any rate that differs from `CLOCK_MONOTONIC_RAW` by 200 ppm to 20% (`devices/local_clock.py`, `posix/local_clock.c`). The flash file keeps the sum, since a restart of the process would otherwise move the clock by it.

**Rejected.** The raw clock alone. It stops in a suspend, and lacks the daemon's correction of drift: at 20 ppm, a power loss after 14 hours of outage would leave timestamps 1 s off.

**While no process runs.** Over a long interval, these two clocks cannot tell a slew from a suspend. `CLOCK_MONOTONIC` is slewed but counts no suspend, so it separates them. The slew mark now has all three, and the next process subtracts the slew since. The mark is rewritten once a minute: an older one would allow so much drift that a slew passes for it.

A backward slew and a suspend in the same downtime still looked like a pause, until [N163](N163-backward-slew-and-suspend.md).

**Cost.** Nine clock reads instead of one, and up to one more synced write a second during a slew. An oscillator that is over 200 ppm off no longer gets the daemon's correction.

**Tests.** `tests/firmware/test_slewed_clock.py` runs both sensors. `tests/devices/test_local_clock.py` has the limits, and the slew between two processes.
