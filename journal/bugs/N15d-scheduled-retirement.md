# N15d: a sensor to be retired tomorrow was shown as retired

**Found by.** A model that tested the dashboard.

**Cause.** Any `retired_at` counted as past, also in the search for neighbours.

**Fix.** It is compared with link time, and with the browser's clock if the sensor has no current value. The search for neighbours uses the node's clock.

**Cost.** None.

**Test.** `test_scheduled_retirement_keeps_the_sensor_on_the_map_and_as_a_neighbour` in `tests/monitoring`. `page_cases.py --case future-retirement` exits 0.
