# N96: an edited valid range missed the device in service

Found by a model that tested alarms. With a replacement scheduled, valid values stayed invalid and raised no limit alarm.

**Cause.** `edit_sensors` applied the range and the attributes only to the newest installation.

**Fix.** Predecessors that have not ended by link time get the range if the unit stays, and the attributes if the instrument
stays. The wall clock decides only for an unavailable link.

**Tests.** `tests/control/test_scheduled_edits.py` and `tests/cluster/test_scheduled_move_api.py`.
