# N146: a stream skipped readings that only an absent node held

**Found by** a model that tested links which are added while a node is dead. It restored a backup from before a link, added the link again, and gave its sensor a new flash while the only node with the earlier readings was down. A stream from the beginning started at the new flash's first sample. Queries got 503 meanwhile, and returned all readings once the node was back, but the stream never delivered the earlier ones.

**Cause.** A stream accepts a series start without a recovered majority. Otherwise every new stream would wait after a restart with one node down.

The same held for a bounded query that began before the start and ended within the stored readings, and for the `no_reading` rows before a successor's first sample.

**Rejected.**

- Waiting at every start that was recorded without a recovered majority. That stops each new sensor's stream after a restart with one node down, and in a new cluster with one node missing.
- Withholding the start's record. The sensor would get no acknowledgement, and its start would stay unknown if it died before the recovery.

**Fix.** `BacklogGuard` already collects evidence that the reachable replicas have lost records: an empty disk, or a newer rate at the gateway or in a sensor. With that evidence, it now saves the addresses that had no series start. Streams and queries wait before such an address's first sample, `replica_wait` is raised, and the recovery clears the list. Collection and acknowledgements continue.

**Cost.** In that state, a sensor that really is new waits too, unless the stream begins after its first sample.

**Tests.** `tests/cluster/test_unverified_starts.py`, and `test_query_from_before_an_unverified_start_needs_a_read_barrier`.

**Open.** Without evidence, the owner's inputs equal those for a new sensor after a power cut. That needs a restarted gateway, no empty disk beside a non-empty one, and no other sensor with a newer rate. `test_stream_delivers_an_earlier_start_that_only_an_absent_replica_held` is expected to fail.
