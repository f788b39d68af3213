# Checks that would pass a fault

A model that read the checkers' history listed these. No limit, timing, workload or seed has changed. Paths are under `tests/`.

## Tightened
Each test failed with the previous checker.

| Check | It now fails on | Test |
|---|---|---|
| `radio_budget` | A cell that is granted twice while one holder is silent. A cell counts whenever its sensor would have a lease had it heard every beacon. | `faults/test_schedules.py` |
| `device_radio_budget`, new | An excess or overlap on a link of real devices. The gateway logs the beacons, and each running sensor its cell. | The same |
| `device_samples` | A sample that only a query by address returns, unless a restore undid that device's end | `faults/test_device_checkers.py` |
| `radio_budget`, `device_radio_budget` | A link for which no schedule was logged | `faults/test_device_checkers.py` |
| `timestamps` | One sample in two seconds, even of different results | The same |
| `notifications` | An id that returns with another sensor or condition | `faults/test_checkers.py` |
| `validate_rate_versions` | A rate that holds only a version, if no owner issued it, or if the same owner's previous record had its parameters | `cluster/test_history_validators.py` |
| `random_run` | Any collision outside the shared cells | `cluster/test_random_run_collisions.py` |
| The fleet's `check_alarms` | A missing or wrong H or HH, each by itself. A sample exactly at the limit must raise. | `faults/test_fleet_checkers.py` |
| The fleet's queries | One that fails after its 300 s of retries | The same |

A model that reviewed the changed tests found two that accepted more than before. `test_rollback_sequence_keeps_readings_rates_and_states` now requires the exact record that ends a deferral, and none without an empty disk. `test_configuration_survives_an_old_disk_and_an_empty_disk` requires that the ancestors end with the confirmed configuration and its own.

The demo's test now allows at most one worker per node. We injected no surplus worker to try it.

## Allowed
| What passes | Why |
|---|---|
| A second that only `latest` showed is `undecoded` in a query. | It is not acknowledged, and the requirement for such a reading is to be "marked undecoded and re-requested". `error_bound` checks its value, `gaps` that it is listed, and `liveness` that it arrives. [Entry 200](../200-newest-readings.md) has the cost of storing it. |
| `no_reading` becomes the old device's reading ([K5](K5-states-after-a-restore.md)), or a sample is only at its address. | Both need the loss of every disk and a backup from before a replacement. The requirement covers a minority. K5 remains a known issue with an expected failure. |
| An id returns with another sequence number. | Delivery is at least once, and receivers deduplicate by id. It passes only for an event that arrived during a rollback and has since left the log. |
| A rate holds only a version in other cases. | An owner without the record stores what the sensor reported. That rate has no coding, so nothing is decoded with it. |
| The fault run sends no stale packet that exceeds its cell. | It would destroy a neighbour's packet, and so change the workload. `collector/test_oversized_stale_packet.py` now sends them. |
| The test of a neighbourhood's rebuild is deleted. | A restart is no longer the design. `test_inventory_change_restarts_no_other_collector` requires that the new predictor gets both links' blocks. |

## A false violation
Seed 7302 reported a missing sample. A killed instrument's last two lines, at 391.007 and 391.057, were stored in seconds 391 and 392 with one quantized value, and the checker matched both rows to the first. It now matches samples and rows one to one, in time order. That history passes, and two such samples with only the later row now fail.

## Runs with the tightened checks
881 simulation seeds passed. So did seeds 7302 and 4111 with 14 of the 31 faults between them, and a fleet of 3,000 sensors with `combined-faults`.

An earlier run of seed 4111 never recovered from `roll_back_replica_set_change`, its first fault: two coordinators made about 490 generations. It preceded the fix of [N25](N25-etcd-divergence.md). With that fix the rolled-back member found that its state differed, and rejoined. So that fault reproduces N25.

Of 2,000 seeds, 1720 fails the new check of collisions. No airtime was granted twice: the radio delayed one copy of a beacon by 1.58 ms, which a sensor cannot tell from drift, and its packet overlapped the next by 0.58 ms. Both were requested again. [N121](N121-delayed-beacon-taken-for-drift.md) has the fix.
