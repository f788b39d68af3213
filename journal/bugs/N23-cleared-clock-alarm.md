# N23: a second gateway clears `clock_disagreement`

**Found by** a model that tested the core. With one gateway 30 s ahead and a correct second one, the alarm was active in 37 of 100 polls.

**Cause.** A node kept one vote outcome per link, and each gateway overwrote it.

**Fix.** The clock query names its gateway. The node keeps each gateway's outcome for 30 s, and the alarm lists them all with their reporters.

**Cost.** After a gateway with a wrong clock is restarted with a correct one, the alarm clears up to 30 s later.

**Test.** `report_wrong_gateway_beside_another` in `tests/devices/test_clock_processes.py`. In `two_gateways_clear_clock_alarm.py` the alarm is active in 100 of 100 polls.
