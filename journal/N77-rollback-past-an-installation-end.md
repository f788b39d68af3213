# N77: after a rollback past a move, queries replaced delivered readings

**Found by** a model that tested replicas. One disk of three was rolled back past `move-sensors`, and the old device stayed
powered. After the recovery, queries had its values or `no_reading` where a stream had delivered the new device's.

**Cause.** An installation ended at the later of `valid_until` and its last stored second, and each read computed that again.
Under the earlier configuration (K7), an owner collected the old device, so the end moved over the successor's rows.
Replacements and ids that were added again had the same fault.

**Rejected.** Not collecting without a recovered majority stops a dam after a restart with one node dead (N1). Cutting at
`valid_until` hides rows that streams deliver before the owner learns of an ordinary change. Preferring the successor changes
the same rows. Recording the end in the configuration would restart the link's collector a second time per change.

**Fix.** Once an installation has a successor, an owner with a read quorum replicates its present end as a state record
(`server/delivery/final_ends.py`). Streams and queries pass `valid_until` only with that record, and later readings are returned
only by address. The key contains `valid_until`, so a redated or repeated change has its own record. A restore that adds later
readings of the device revokes it.

**Cost.** After a change, the sensor's stream and queries wait for a check that runs every 0.5 s, and for one majority write.

**What remains.** Both follow from K7, and have a test that is expected to fail.

- During the rollback, a stream that had not reached the successor delivers the old device. Those rows leave the series at the
  recovery. If the successor has delivered the same seconds, no rule can keep both.
- An owner that lacks an abandonment collects the backlog, so delivered `lost` rows become readings.

From the code, and not run: a restore that gives a link's installations other addresses drops the records, and the ends are
computed again.

**Tests.** `tests/delivery/test_final_ends.py`.

**Open, found by a model that tested the fix.** After a rollback, restoring an older and then a newer backup on one node revokes the final end, and the bug returns. With 10,000 ended installations an idle node uses 12% of a core instead of 6%.
