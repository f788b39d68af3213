# H9: calls to absent sensors take all the airtime

**Found by** a model that tested devices. With 99 of 100 sensors absent and a guard time of 100 ms, the running sensor was never collected.

**Cause.** Calls went first for one equal share per absent sensor, 99% here. Beacons and guard times leave less than that, so their credit never ran out. Even an exact share would starve a few running sensors on a radio that is too slow for all.

**Fix.** The calls' share has a limit, which halves with each frame that leaves out another due request, down to 5%. Any other frame raises it by 5 points.

**Cost.** On an overloaded link, calls get 5% in all, so a returning sensor is found later.

**Test.** `tests/collector/test_absent_sensors.py`. All three cases left readings uncollected before.
`calls_starve_blocks.py` passes.
