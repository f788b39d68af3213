# Review of the changes to fault tests since `841555a1`

Entries, formulas, the gateway's witness and the recovery work changed the tests that judge them. This review, by a model that wrote none of that, continues [436](436-review-of-changed-fault-tests.md). The last commit that it covers is `6789cadd`.

## Method
Every changed file under `tests/`, `benchmarks/fleet` and `benchmarks/hosts` was read as a diff. A suspect test was run in its old form on the new code, or with an injected defect. Of the new files, the checkers and the tests with processes were read, and the others only searched for sleeps and clocks. The repairs below have had no second reviewer.

## A wrong answer
`cluster/test_unverified_starts.py` used to require that the stream waits for a hidden flash with any gateway. Its successor covered a current witness and an empty one, but not an old one, which a spare or a gateway that was rolled back has. Its tag is authentic, so the owner took it as proof that the address had had no device. The stream began at second 140 and skipped 132 stored readings, and both flashes got one key.

[412](412-gateway-witness.md) had listed that case as giving "the former results", but the former result was a wait. A witness can only show that a record exists. It no longer counts as proof of an absence, so a new sensor again waits for a recovered majority. The two other gains of the witness stay.

## Weaker, and repaired
| File | Change | Repair |
|---|---|---|
| `support/entry_history.py` | A write after the start of a backup was excused from then on: also before the restore, and after a query had shown that it survived. | Only a restore that has happened excuses it, and only until it is seen again. Three histories that passed now fail. `restore_backups` passes with seed 1, 290 writes and 125 queries. |
| `simulated_cluster/node.py` | The read that records a copied segment ignored all damage. | The copied ranges must still be covered afterwards. No case of `test_segment_repair.py` meets damage there at present. |
| `collector/test_overload.py` | Scripted outages replaced the radio's own bursts. | The former pooled case is back beside them, and passes. |

## Dependent on the machine's speed
Each was run on one core, at a load average of 5 to 100 on 32 cores.

| File | Result |
|---|---|
| `processes/test_last_site_devices.py` | Failed twice, for two reasons. `cluster recover` ran before the nodes listened. And it deleted the certificates of the paused nodes, which share its directory, so their etcd members could not connect again after a long pause. With both repaired, it passed twice, in 210 s. |
| `processes/test_load.py`, `test_rolling_upgrade.py`, `entries/test_durability.py`, `formulas/test_cluster.py`, `monitoring/test_computed_failover.py` | Passed in one run each. |
| `entries/test_alarms.py` | It reads the time at import, and also passes if that was 90 minutes ago. |
| `monitoring/test_dashboard_entries.py`, `test_tutorial.py` | Only read. They wait for conditions. |

## Allowances that stay
| File | Assessment |
|---|---|
| `faults/steps.py`, `damage_reports.py` | A backup may report only the parts that the run has corrupted, by fingerprint. It need not report them, but `entries/test_part_files.py` requires that. |
| `simulated_cluster/register_run.py` | After a restore, the newest copy of an event counts. That hides the known issue of a repeated id with another `is_active`, and seed 42 of the 11 needs it. The check is new, so nothing was weakened, but the issue has no xfail. |
| `support/entry_history.py` | It does not check that a refused load had a conflict. `entries/test_model.py` compares the conflicts. |
| `devices/test_timeline.py`, `test_sensor_host.py` | Samples beside a placed jump were exact, and are now `uncertain`. The old assertion fails, on purpose: a short jump leaves no gap. The bad day lost its extra 2 s per jump, and gained a limit on dropped samples. |
| `collector/test_devices.py` | The clone's xfail passes because the test renews the stream, as `Timeline` does after a pause, which `test_timeline.py` checks. Clones without a pause still merge, and have no test. |
| `docs/known-issues.md` | Three rows left without a fix, and are now limits in other pages: the smaller cluster and the flash of 0.2.0, whose xfails remain, and a flash that is restored within one outage. |

## As strict, or following a documented change
| File | Reason |
|---|---|
| `cluster/test_overload.py` | The cost rose from 5 to 6, since 5 no longer overloads the node. Without shedding, it fails by 96 s against 20. The limit that rose from 20 s to 35 s is of a new test, in virtual time. |
| `cluster/test_rolled_back_*.py` | Two xfails pass. If the witness is ignored, all three hidden seals and the four cases of `test_gateway_shows_an_earlier_flash` fail. |
| `control/test_placement.py` | Sets now overlap, so it checks directly that the owner leaves last. It fails without that rule. |
| `collector/test_scheduler.py` | The frontier has its limit of one block length again, which 436 had found weaker. |
| `collector/test_backlogs.py`, `test_routine.py`, `delivery/test_stream.py` | They follow longer blocks, a moved function, and a cache that a scan keeps. |
| `delivery/test_query.py` | A range before the first sample needs a recovered majority, since entries can precede it. That costs time, and no right answer. |
| `client/test_lookup_timeout.py`, `series/test_second_devices.py` | The xfails are fixed. |
| `simulated_cluster/site.py` | The gateway's disk is written at once, and the real one up to 0.5 s later. The old witness is now a case. |
| `simulated_cluster/alarms.py`, the rest of `faults/` and `support/`, `processes/test_cluster_backup.py`, and all other changed tests | Additions, and moved or renamed interfaces. Only a load of entries may get status 409. |
| `benchmarks/fleet`, `benchmarks/hosts` | The checks of radio sensors skip the computed ones, and keep their bound. `cost.py` now counts the whole steady period, so its figures need a baseline from the same script. |

## The cluster version
The negotiation is right for adjacent releases. These were found by reading, and changed by its author.

| Finding | Outcome |
|---|---|
| The store was opened, and the whole configuration decoded, before the version was checked. | The version is checked first. |
| A peer's refusal could satisfy the test of a node's own disk. | The test requires the disk's path. |
| The test needed each health report within 3 s, and no stall of the sensor over 2 s. | It repeats the command. It allows no `lost` row, but now misses a gap of under a minute in another state. |
| A node whose lowest version is above the cluster's stays electable, or writes a version that its disk does not record. | Only a release that raises the minimum can meet this. A comment at the constant says what it must do. |

## A second review
`69e50409` caps a simulated tick at 14 s, since the cost model gave one 19.7 s and the worker was restarted as hung, as documented.
Another reviewer found the test no weaker: the cap applies to 2 of its 149 ticks and to no other test, and the test fails if every offer is accepted.
But it has only 2 offers, and had none at `841555a1`. With `byte_seconds = 0.005` it would have 195, and need no cap.
The test now has that value and no cap, and requires 20 offers.
A third review found that `d2321eeb` had dropped the case of a new gateway from `test_unverified_starts.py`; it is back. It found the changes of `benchmarks/fleet/{deployment,load}.py` as strict.
The second reviewer also read `72d022be` and `c6bf32a0`, which only tighten checks.
