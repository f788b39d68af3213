# N11: after one empty disk, a replaced device overwrote its successor, or the only device was not collected

**Found by** a model that tested the core, with the fault of [N1](N1-rollback-binds-other-device.md): one replica behind, one empty and
the third away. A replaced device overwrote its successor's rows, or the only device stayed uncollected as a false duplicate.

**Cause.** A collector that starts without a recovered majority trusted a missing or old series id.

**Fix.** That of N1, which also has the failed attempts, the cost and what remains. Such a collector defers the gaps that can hide a
takeover, and the takeover's own record binds the successor again after the recovery.

**Tests.** `test_replaced_device_that_returns_in_a_rollback_takes_no_acknowledgement` and
`test_successor_that_a_rollback_hid_is_collected_after_the_recovery`, in `tests/cluster/test_rolled_back_devices.py`.
