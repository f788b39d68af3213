# N144: `lost` rows of an abandoned backlog become readings when a node returns (open)

**Found by** a model that tested the core. An owner was cut off from its peers for 4 s, and then killed with the gateway and the
device. The backlog was abandoned, and a stream delivered it as `lost`. After the node's return, queries had readings for the first
4 s. They had never been acknowledged.

**Cause.** An abandoned gap is final with a majority, and no record fixes it. Repair then spreads the blocks that only the absent
replica held.

**Attempts.** The first two were prototypes on the delivery tests.

1. Deliver `lost` only while every replica is reachable, as for overwritten seconds. Any dead node then stops the sensor's stream
   at an abandonment, which is N115 again: `test_stream_passes_an_abandoned_backlog_while_a_replica_is_absent` failed.
2. Record the lost ranges as a state, and mask later blocks in them. The rows stay. But a block does not say when it was stored, so
   the record also masked readings that an owner had acknowledged under a rolled-back configuration (N77). They were reported as
   `lost`, which is worse than revealing unacknowledged ones.
3. In `Reconciler`, a recovered majority records the coverage of each abandoned address, and later owners ignore any other block.
   Every owner writes a mark, which voids a record that it does not apply, and so does a restore. In the simulated cluster, the
   returning replica's blocks stayed `lost`. But the prototype failed this case: all disks are rolled back, the backlog is abandoned,
   and a later disk returns. It hid 104 acknowledged readings for good, all of which the present code returns. That disk differs from
   the one with unacknowledged blocks only in its history, and the fault exceeds the tolerated one. Still, revealing verified readings
   does less harm than hiding acknowledged ones, so it was not kept.

**Test.** `tests/cluster/test_abandoned_backlog.py`, which is expected to fail.
