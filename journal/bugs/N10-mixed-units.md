# N10: readings in two units were mixed

**Found by.** A model that tested the clients.

**Symptom.** An id in m3/s was retired and added again in l/s. The dashboard showed 2 m3/s as 2.00
l/s, and an hourly mean of a constant flow was 1000.998.

**Cause.** `latest` fell back to an earlier installation, and aggregates merged installations,
whatever their units.

**Rejected.** Refusing another unit in `add-sensors`, which would leave existing inventories wrong.

**Fix.** `latest` gives only a reading in the last installation's unit. An interval with valid
values in two units keeps its counts, and has null statistics. The dashboard's plots give each unit of a
sensor's installations its own axis, draw limits only on that of the present unit, and leave out an
interval that spans the change. *Expected value* shows only the present unit.

**Cost.** That one interval has no statistics. A query that ends or starts at the change has them.

**Tests.** Both tests of `tests/delivery/test_changed_unit.py` failed before. So did
`test_old_readings_are_plotted_in_their_own_unit`. The finder's `page_cases.py --case unit` exits 0.

**Regression.** A model that tested the fix scheduled a successor with another unit for the next day, and `latest` was null at once. The unit is now that of the last installation that has begun in link time.

**Second regression.** `sensors` still described that successor, so the dashboard showed 2 m3/s as 1.998 l/s until the change. An owner's report now has its link time, and `sensors` omits an installation with another unit until it begins. `test_sensor_keeps_its_unit_until_a_scheduled_successor_begins` covers it.
