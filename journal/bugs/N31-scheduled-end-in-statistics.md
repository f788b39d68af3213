# N31: a scheduled end removed a sensor from its link's statistics at once

**Known** from the README's known issues.

**Cause.** As in M1, any `valid_until` counted as past: in a link's sensor count, age, drifting count and radio paths, and in a sensor's
radio statistics. A scheduled successor counted at once, so its absent device could be listed as weak, and the sensor had no age.

**Fix.** `is_in_service` decides by link time, for alarms too. `sensors` takes age, mode and radio statistics from that installation.

**Not changed.** A sensor with a scheduled retirement cannot be replaced or moved: the command is refused as for a retired one.

**Test.** `test_sensor_stays_in_the_statistics_of_its_link_until_a_scheduled_end`.
