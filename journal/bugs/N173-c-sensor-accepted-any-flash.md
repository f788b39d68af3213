# N173: the C sensor sent the flash of another sensor or error bound

**Found by** a model that tested the operator's tools. It ran `reconfigure-sensors --error-bound 0.01`, provisioned again and restarted the C sensor with the same flash. Its earlier readings of 100.0 became `ok` 20.0. A retired sensor's device, used as a spare, supplied its old samples as the other sensor's.

**Cause.** Only `rokstad sensor` labelled its flash. The C sensor tagged whatever symbols it found with its current key.

**Fix.** `core/label.c` keeps hashes of the sensor id, error bound, link and address in sector 0, and the host refuses a mismatch before it writes anything. A hash of the key was rejected, since key rotation keeps the flash. The host also has `--reassign-flash`: without it, a backlog could no longer be collected after a restore had changed the address.

**Open.** A flash of 0.2.0 records no installation, so it gets the label of its first start. Its stored session was considered as evidence, but a running device also stores sessions that include its successor's address.

**Tests.** `tests/firmware/test_flash_label.py`, of which one is expected to fail. On real processes, the finder's `bound` and `spare` cases now exit 2 with all rows right. A flash of 0.2.0 and a reassigned one both delivered their backlog.
