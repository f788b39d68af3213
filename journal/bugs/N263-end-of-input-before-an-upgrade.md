# N263: a sensor of `a51c5a4` that ended its input reports the upgrade's downtime as `lost`

**Open.** **Found by** a model that tested the fixes of the operator's tools, with Python and C sensors. No sample is lost. A sensor stopped by SIGTERM, or one of 0.2.0, gives `no_reading`.

**Cause.** A file without a write mark is judged by its newest sample's time (N219). After the end of its input, the old sensor stores the final acknowledgement seconds later, so the file looks touched.

**Not attempted.** `FileDevice.was_replaced` and `was_file_replaced` in `nor_file.c` could also accept the settings' `beacon_second`. That loosens copy detection in two implementations, and there was no time to test it. `docs/upgrade.md` says to stop such a sensor with SIGTERM.

**Test.** `test_final_acknowledgement_without_a_write_mark_is_no_copy` in `tests/devices/test_file_flash.py`, expected to fail.
