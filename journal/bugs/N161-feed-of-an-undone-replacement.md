# N161: after a restore, MQTT publishes a replaced device until the change is repeated

**Found by** a model that tested the operator's tools, as a difference between MQTT and a stream.

**How it shows.** On real processes: a backup, a replacement, the loss of all disks, a restore, and the replacement again. MQTT
published the old device's readings from the backup until the repetition, 50 s of them. The successor then moved back over most of
those seconds, and MQTT did not publish its readings for them.

**Cause.** The restore undoes the replacement, and MQTT's position with it. The feed is then a stream that has not reached the
successor, and the old device is the sensor's only one.

**Not fixed.** `instruments.md` says that a restore undoes the changes since the backup, and that a repeated change moves back. No
restored node has a trace of the replacement, so the feed cannot tell this restore from one after no change. Holding it would stop
MQTT after every restore. A consumer's stream waits only because its cursor names the successor. The page now names the effect on
MQTT and alarms. `test_rows_that_were_streamed_under_the_earlier_configuration_stay_in_the_series` is the expected failure for
rows that are delivered under an earlier configuration.
