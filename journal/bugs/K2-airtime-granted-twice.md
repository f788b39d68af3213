# K2: airtime granted twice after a rollback or a gateway restart

**Found by** the fault suite's `radio_budget` check (entry 270): 13 violations with seed 4111.

**Causes.**
1. An owner with an older rate table reserved only the cells that it knew, while the previous lease kept the others in force.
2. It also renewed the lease, for every sensor that heard it. A sensor that was absent during the rollback could so collide hours later.
3. After a restore, or a rollback of all replicas, the old table counted as complete.
4. A restarted gateway knew nothing of the last frame and lease, and their record follows the beacon.

**Fix.**
1. An unknown cell reserves its whole second until the inherited lease ends, and no new cell is placed in that second. The gateway passes on the lease's end and its number of addresses, which covers a rolled-back inventory.
2. A sensor takes a lease only while it is admitted, and no renewal lists a sensor whose rate is unknown. The radio format is unchanged.
3. The gateway passes on the revision of the newest durable rate record. An owner that lacks it writes `collector/unverified/1`, and so does a restore. Older rates are unknown, across failovers, until their sensors report them.
4. Without the gateway's knowledge, a collector assumes the longest frame and lease.

**Rejected.** No lease until every sensor has reported: one dead sensor would end a link's standing grants for good after a restore.

**Found on the way.** The renewal for one address, which recurs while it has a duplicate device, could keep the link's renewal from ever being queued. After a failover no other sensor was then acknowledged. `test_duplicate_is_reported_and_neither_stored_nor_acknowledged` showed it once the first beacon had moved by 2 s. The two kinds now have their own queues.

**Cost.** With unknown cells, a link with a sensor in every second is silent until the lease ends: 16 s with 300 sensors, at most 120 s. A restarted gateway's first beacon comes about 2 s later. A sensor that misses the renewal after a failover gets single grants until the next one. Firmware of release 0.2.0 still works, but keeps cause 2.

**Tests.** `tests/collector/test_unknown_grants.py`, and `test_session_that_has_not_admitted_a_sensor_gives_it_no_lease`.

Seed 4111 with its three rollback faults had 68 violations before the fix, and none after it.

## Streams wait 55 to 90 s after a restore

A model that tested the operator's tools saw this after repeated changes of devices. It is the cost above, and needs no change.
On real processes, a restore alone left a link of six sensors silent for about 80 s, while one of two sensors resumed within 10 s.
With a repeated replacement the wait was about as long. Changes only add the addresses that put an unknown cell in every second.
Critical crossings still arrived during the wait, and the streams then caught up.
