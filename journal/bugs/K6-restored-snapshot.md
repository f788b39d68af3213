# K6: a flash file restored with its disk gives `no_reading` for sampled seconds

**Known from** a caveat in `devices.md`.

**Cause.** Such a restore keeps the inode and its times, so the write mark stays valid, and the missing samples look like downtime.

**Fix.** The collector knows better if it stored any reading after the snapshot. After each start, a sensor withholds its downtime until the collector either requests or acknowledges its first second. An acknowledgement of a second that the sensor has not sent proves the restore, and the downtime becomes `lost`. The radio format is unchanged. Both sensors do this.

**Still open.** If nothing was collected after the snapshot, the flash, the file system and the cluster are exactly as after a power loss at the snapshot's time. Reporting both as `lost` would break the promise that downtime is `no_reading`. A marker of a clean shutdown does not help, since a snapshot can contain it. A snapshot with unverified or unstamped samples that is restored without a reboot is not detected either, because its run continues.

**A second start.** A model that tested this fix restarted the sensor before its first beacon, and got `no_reading` again, since the doubt was only in memory. A start now also doubts the gap before an earlier process's unstamped samples (`test_snapshot_is_detected_after_a_second_start_without_link_time`). A second downtime of over 496 s closed that run, and only the open run's gap could be given up. A start now doubts every gap after its stamped samples, oldest first, and a run record gives up a closed run's gap (`test_snapshot_is_detected_after_a_second_downtime_that_closes_the_run`).

A second start between link time and the first beacon still misses the restore, with an xfail test. Doubting all gaps after the stored acknowledgement was rejected: that is written only every 600 s, so downtime that the sensor had itself begun to send would become `lost`. Untried: storing the doubt in sector 0.

**Cost.** One standing packet after each start is sent again by a single grant.

**Tests.** The two snapshot tests of `tests/devices/test_unverified_samples.py`, of which one is expected to fail, and `test_downtime_is_withheld_until_it_is_requested_or_acknowledged`. On real processes, with an older image under a valid mark, both sensors reported the 21 uncollected seconds as `lost`.
