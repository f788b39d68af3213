# N6: a cursor of 0.1.0 repeated a twice-changed sensor

**Found by.** A model that tested the upgrade.

**Symptom.** A consumer that had read everything got 300 of 300 rows again, or 500 of 600.

**Cause.** The conversion took an installation as complete only if its direct successor had a later
position. A successor that delivered nothing has the same one.

**Fix.** It compares with the greatest position of all later installations. The MQTT position takes
the same path.

**Cost.** None known.

**Tests.** `test_cursor_of_version_1_passes_an_installation_that_delivered_nothing` failed before.
Both variants of the finder's script exit 0.
