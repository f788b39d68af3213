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

**What remained.** Both follow from K7, and have a test that is expected to fail.

- During the rollback, a stream that had not reached the successor delivers the old device. Those rows leave the series at the
  recovery. If the successor has delivered the same seconds, no rule can keep both.
- An owner that lacks an abandonment collects the backlog, so delivered `lost` rows become readings.

From the code, and not run: a restore that gives a link's installations other addresses drops the records, and the ends are
computed again.

**Tests.** `tests/delivery/test_final_ends.py`.

With 10,000 ended installations an idle node uses 12% of a core instead of 6%.

## A restore revoked a final end that it had to keep

**Found by** a model that tested the fix. After a rollback, it restored an older and then a newer backup on one node. The
revocation reached all replicas, and the old device's readings replaced the new device's.

**Cause.** Any restore that added readings beyond a final end revoked it. That is right only if the end was recorded without
those readings, as after the restore of an earlier backup.

**Rejected.** Keeping the end only if the backup has it too fails for a backup that was made during the rollback.

**Fix.** A final end now holds the number of its epoch. A backup from that epoch or a later one leaves it. An earlier backup
lifts it to the backup's own final end, and revokes it only if it has none. `tests/storage/test_restored_final_ends.py` has each case.

From the code, and not run: a backup directory from before a restore that is updated afterwards has the later epoch. Restoring it
leaves the end, and its readings beyond that are returned only by address.

## Streams during the rollback, and hidden abandonments

On real processes, a stream from the first reading already waited, because the gateway happened to know a newer rate (N1).
A `start=latest` stream delivered 13 rows of the moved device, which the series lacked after the recovery. In the simulated cluster, a
hidden abandonment with a restarted gateway left no evidence, and the owner collected the `lost` seconds.

**Rejected.** Holding all streams on any evidence of a rollback stops live readings after an empty disk and a dead node, when
almost never has a device changed. Masking the late readings as `lost` hides acknowledged readings, and changes the rows of a stream
that was read meanwhile.

**Fix.** `collector/inventory_guard.py` makes these changes leave evidence. The gateway keeps the number of a link's ends and
abandonments. An unrecovered owner whose inventory has fewer replicates that number, defers all gaps, and serves no rows. Each
increase also renews the rate versions of three sensors, as a takeover does. They show the rollback after a restart of the gateway,
and N1's rule then defers the long gaps. `tests/cluster/test_rolled_back_ends.py` has both kinds of evidence, and an ordinary restart.

**Cost.** Three rate commands per change of a link's devices. While the gateway shows a hidden change, the link's streams and
queries wait for a recovered majority, with `replica_wait`. Collection of live readings and alarms continue.

**No fix is possible for the rest.** Take two histories. In one, a change commits on nodes A and C, streams deliver the successor or
the `lost` rows, C is rolled back, A dies, the gateway restarts, and the three sensors are silent. In the other, there is no change,
and B and C restart after a power cut with A dead. B, C, the gateway and every device that is heard have the same state in both.
The second must collect and deliver the old device without waiting for A. So the first does too, and two different rows have been
delivered for one second. If only the sensors show the rollback, they do not show what it hid, so a stream that begins after the
deferred gap, or passes a short one, still delivers the old device. The expected failures stay for these cases.

## The number of ends was too coarse

**Found by** a model that tested that fix. After a restore of the whole cluster with one node missing, the running gateway knew of an
undone replacement, and the link served no row of any sensor. And a replacement that advanced a scheduled retirement left the number
unchanged, so a rollback past it did not show.

**Rejected.** Ignoring the gateway on a restored link. The mark of a restore is permanent, and one restored disk beside a lagging replica
is an ordinary rollback.

**Fix.** The gateway keeps each address's end and abandonment. Only the seconds after a hidden end wait, and only the gaps of such an
address are deferred. Tests: `test_only_the_seconds_after_a_hidden_end_wait_for_the_recovery` and
`test_gateway_shows_a_rollback_past_the_advance_of_a_scheduled_end`.

**Cost.** Each reply to the gateway carries the link's ends, compressed. A redated end renews three rate versions too.

## An updated backup no longer lifted a final end

**Found by** the same model, on real processes (N164). Restored readings were `no_reading`, because the periodic backup had given their
directory the epoch of the later end.

**Fix.** The update lifts the end in the backup, by the rule of a restore. The node's coverage comes from its manifests and from the log
that the update copies anyway.
`tests/storage/test_restored_final_ends.py` has this case, and one in which the end must stay.

That write first followed the copy. An update that was interrupted between the two left the backup with the node's epoch, so no later
update lifted the end. It now precedes the copy, which costs a second pass over the log in each update.
`test_interrupted_update_of_a_backup_lifts_a_final_end` failed before.
