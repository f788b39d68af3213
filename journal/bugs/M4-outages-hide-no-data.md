# M4: Short outages hid a dead sensor

**Found by** a model that tested alarms. Outages of 150 s every 500 s kept `no_data` from raising.

**Cause.** Each pause of the link restarted every sensor's timeout.

**Fix.** The checkpoint lists the recent outages. They restart a silence's timeout at most once, and a short one only if the sensor was not yet overdue. Later long outages pause it. Restarting only after `dead_link` was rejected, since longer repeated outages would still hide the sensor.

**Cost.** None measured.

**Tests.** `test_repeated_outages_do_not_hide_a_dead_sensor`. `alarms/no_data_hidden_by_short_outages.py` exits 0.
