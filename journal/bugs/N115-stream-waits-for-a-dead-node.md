# N115: with one node dead, a stream waited at a change of device

**Found by** a model that upgraded 0.2.0 with one node of three down. Each stream stopped at its sensor's first replacement
or move until that node started.

**Cause.** The upgrade was incidental. Replicas that restart without a peer cannot recover, so their owner has no read quorum.
Four things needed one: recording a final end (N77), passing it even if it was recorded, delivering an abandoned gap as `lost`,
and fixing a provisional start. So any restart of the cluster with a dead node did the same.

**Fix.** A recorded or redated end is passed without any quorum. The other three also accept an intact quorum: a replica is
absent, everything that the others hold is on a majority, and N1's check of the disks, the gateway and the sensors has shown no
rollback. A gateway that is silent for 10 s is not waited for. A final end from such an owner has the lowest rank. Otherwise
it would replace the absent replica's record, and bring N77 back.

**Cost.** After such a restart, a stream waits at an unrecorded end until the sensors have reported their rates or none has for a
block length, or for 10 s without a gateway.

**On real processes.** Streams now pass a replacement, a move and an abandonment after the upgrade, with and without gateways. They
also pass changes that are made while one replica is dead and another has restarted. That run first looked like a new fault: the
link sent no beacon for about 100 s, and again after the changes. The code before the fix did the same. It is K2's wait for the
previous lease, which every collector without a recovered majority makes, and which is longest on a link of few sensors.

**What remains.** Both are from the code, and were not run.

- If a rollback that nothing shows hides readings but not the configuration, an end or a `lost` gap is decided without those
  readings. The owner's inputs are then those of an ordinary restart, as in N1. During K2's wait no sensor can report, and the
  check does not outwait it.
- A cluster that cannot change its configuration cannot fix a provisional start. If a device was replaced with
  `--abandon-backlog`, and its successor first reports in that state, the stream waits at the abandoned gap.

**Tests.** `tests/delivery/test_end_finalizer.py` runs `EndFinalizer` on real data planes, with three and with two nodes. The
other delivery tests write final ends themselves, and never run it.
`test_stream_passes_a_final_end_without_a_read_quorum` covers a recorded end.

## The intact quorum gave a wrong answer, and was undone

**Found by** a model that tested the fix. One replica was down during an abandonment, a second died, and the third returned with an
old disk while the gateway restarted. A stream delivered 36 acknowledged readings as `lost`. The check had passed without any evidence,
since no sensor is heard during K2's wait. The same model found that the fix missed a dead node that holds no replica of the link.

**Rejected.** Counting the timeout from the first beacon closes that run, but not one with a silent gateway or silent sensors. No check
can: after this rollback, the two replicas hold exactly what they would after a power cut in which the device had stopped earlier.

**Now.** Only a recovered majority records a final end, makes an abandoned gap `lost`, or fixes a provisional start. A recorded or
redated end is still passed. The wait was silent, as a model that tested operations had found. `ReplicaWaits` now raises `replica_wait`
for it, whichever node is absent.

**Compared with 0.2.0,** on real processes, after a replacement, an abandonment and a restart without one node of three or five: 0.2.0
also stops a stream at each change, and refuses a query after it. Only `start=latest` differed. Since N116's fix it returned to a
predecessor without a recorded end, and had no row. An unrecovered owner now lets it pass a predecessor that has no such second stored.

**Open.** The wait itself, which loses nothing: `test_stream_passes_a_new_end_while_a_replica_is_absent` is expected to fail.
`test_replica_wait_is_raised_while_a_stream_waits_at_a_change_of_device` covers the wait and the alarm.

**The alarm.** A model that tested it found that it stayed active after the recovery while the link had no gateway, since a finding
without link time counted as uncertain. The owner that reported the wait now ends it, and so does any owner with a recovered majority
(`test_new_owner_ends_a_replica_wait_without_link_time`). That also ends a wait at an overwritten range, as any failover does, until the
sensor reports the range again. The same model had it raised on the old link of a move whose device had not reported. The old link
cannot see that device, so it now counts as awaited only while the successor's owner keeps surveying it to fix the start
(`test_move_whose_device_has_not_reported_raises_no_replica_wait`,
`test_replica_wait_is_raised_while_the_owner_of_a_successor_surveys_the_link`). That model also measured the ends in a gateway's messages: 7 to 8 kB/s each
way with 3,861 ends, against 0.3 to 0.5 kB/s in 0.2.0.
