# N5: `latest` of a slow sensor went back after a restart

**Found by.** A model that tested the core.

**Symptom.** Sensors with a 600 s interval and a backlog showed second 3600, and after their owner's
restart 2400 or 1800.

**Cause.** The search ignored the durable `NewestReading` once a later block was stored. For a slow
sensor that block can be empty, and only the previous owner's memory had the sample.

**Fix.** The search always examines the installation's `NewestReading`. Sensors report only real
samples that way, so a later one never hides it.

**Cost.** None known.

**Tests.** `test_new_owner_reports_a_slow_sensors_newest_reading_behind_an_empty_block` failed
before. The finder's script exits 0.
