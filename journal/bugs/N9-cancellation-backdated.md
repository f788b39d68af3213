# N9: The alarms of a dead link were cancelled at the start of its outage

**Found by** a model that tested clients. After `retire-sensors`, the report of the outage had no alarms.

**Cause.** A cancellation took the end of the link's newest block as its time.

**Fix.** It takes link time, or the end of the sensor's series.

**Cost.** None measured.

**Tests.** `test_alarms_of_a_dead_link_are_cancelled_at_the_time_of_the_change`. `report_omits_cancelled_alarm.py` exits 0.
