# N144: `lost` rows of an abandoned backlog become readings when a node returns (open)

**Found by** a model that tested the core. An owner was cut off from its peers for 4 s, and then killed with the gateway and the
device. The backlog was abandoned, and a stream delivered it as `lost`. After the node's return, queries had readings for the first
4 s. They had never been acknowledged.

**Cause.** An abandoned gap is final with a majority, and no record fixes it. Repair then spreads the blocks that only the absent
replica held.

**Attempts.** Both were prototypes on the delivery tests.

1. Deliver `lost` only while every replica is reachable, as for overwritten seconds. Any dead node then stops the sensor's stream
   at an abandonment, which is N115 again: `test_stream_passes_an_abandoned_backlog_while_a_replica_is_absent` failed.
2. Record the lost ranges as a state, and mask later blocks in them. The rows stay. But a block does not say when it was stored, so
   the record also masked readings that an owner had acknowledged under a rolled-back configuration (N77). They were reported as
   `lost`, which is worse than revealing unacknowledged ones.

**Not tried.** The second attempt, with a state that every owner without a recovered majority writes before it collects. One from a
later epoch and with fewer ends would void the mask. A restore that adds blocks must void it too, and streams must wait for the record.

**Test.** `tests/cluster/test_abandoned_backlog.py`, which is expected to fail.
