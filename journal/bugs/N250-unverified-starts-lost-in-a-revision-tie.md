# N250: after an empty disk, a stream still began at a new flash

**Found by** a model that verified the fix of [N146](N146-stream-starts-at-a-new-flash.md). With one disk wiped and one node dead, a new
sensor was streamed without waiting in one of three runs. With an earlier flash, three further runs were correct. With a restart of the
gateway too, an open stream omitted all 17 acknowledged readings of that flash, in three of three runs on real processes. `replica_wait` was
raised, and later queries had the readings.

**Cause.** For an empty disk, the owner writes `collector/deferred/1` as `*`, with the revision `(epoch, 0)`. In its first tick the collector
adds the addresses with an unverified start. Its revisions also began at `(epoch, 0)`. Of two equal revisions the first stays, so the
addresses were dropped, and the collector never wrote the unchanged value again. The fix of N146 worked only if another record took
sequence number 0, as one does when the gateway knows a newer rate. Its test always had such a gateway.

**Fix.** The collector's sequence numbers begin at 1. In three runs the stream then waited, and delivered all 20 readings after the recovery.

**Test.** `test_stream_waits_for_the_readings_of_an_earlier_flash[empty_disk_alone]` in `tests/cluster/test_unverified_starts.py`.

**Open.** Until an owner has written the deferral, only the replica's process knows that its disk was empty. If it copies a peer's epoch and
restarts before the link has an owner, it looks like a rolled-back disk. Without other evidence, that is the open case of N146. This was
shown in the simulated cluster only: `test_empty_disk_is_evidence_after_a_late_election[True]` is expected to fail. No fix was tried. One
to try is a marker on the replica's disk, written with its first epoch. It must not make a new link or a joining replica wait.
