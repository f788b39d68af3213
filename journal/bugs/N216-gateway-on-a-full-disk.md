# N216: a gateway could not start on a full disk

**Found by** a model that tested the operator's tools, from the code. With a full tmpfs, the restarted gateway exited with `--airtime-file: cannot use`.

**Cause.** The start rewrites the airtime file to check the path, and took a full disk for a wrong path.

**Fix.** It logs `airtime_not_stored` and continues, as a running gateway does. Each session of the collector begins with credit, so repeated restarts could exceed the duty cycle unrecorded. Such a gateway therefore also limits its airtime to the duty cycle's share of the time since its start.

**Failed attempt.** Counting the unused rest of the last hour's allowance as used evenly let a greedy transmitter reach 17% of an hour, because stored bursts expired on top of that rate.

**Cost.** Beacons are refused until the gateway has earned their airtime. A burst that could not be stored is not counted after a restart.

**Test.** `test_restarts_on_a_full_disk_transmit_within_the_duty_cycle` in `tests/devices/test_components.py`.
