# N264: a gateway could not start on a disk that had become read-only

**Found by** a model that tested the fixes of the operator's tools. It exited with `--airtime-file: cannot use`, although it had read the file.

**Cause.** N216 tolerated only a full disk.

**Fix.** If the file exists, a read-only file system is treated like a full one: the gateway logs `airtime_not_stored` and starts without credit. Without the file, the path is still refused as wrong.

**Test.** `test_start_on_a_read_only_disk_needs_an_existing_airtime_file` in `tests/devices/test_components.py`.
