# Review of the changes to fault tests since `5d861fb`

The redesigns of 0.3.0 changed the tests that judge them. This review, by a model that wrote none of those changes, asks whether each is as strict as before, given the behaviour in `CHANGELOG.md`.

## Method
The diffs of the fault tests, their support and the benchmarks' checks were read in full. For all of `tests/`, the syntax trees of both commits were compared for deleted tests, new xfails, changed numbers and fewer assertions. A suspect test was then run in its old form on the new code.

## Weaker, and repaired
| File | Change | Repair |
|---|---|---|
| `cluster/test_rolled_back_ends.py` | The case with a restarted gateway became an xfail, and the advanced schedule was deleted. | Both are back. Sensors show the rollback again, and the first case fails without `EndWitnesses`. |
| `collector/test_overload.py` | Newest readings were checked from 120 s after the outage instead of 80 s, and the percentile was pooled over time. | The old form is back. It passes on the present scheduler. |
| `faults/steps.py` | Once a node's log was corrupted, its backups could report that for the rest of the run. | Only until its disk is replaced |
| `delivery/test_{final_ends,register_commands,query}.py` | Five deleted cases had no counterpart: `start=latest` across a move, an abandonment with an empty successor, and ranges that need no read barrier. | Ported to `series/`. They pass. |

For the first row, the gateway could have kept the generation on its disk instead. That would stop all rows, but fails with a spare gateway or a read-only disk, and a stale file would stop a healthy link's streams. With witnesses, the backlog waits as in `5d861fb`, and the old device's live readings are served until the recovery, also as then.

## As strict as before
| File | Change | Reason |
|---|---|---|
| `faults/checkers.py`, `alarms.py`, `history.py`, `test_checkers.py` | Order per alarm, and no gap check after the last non-critical event | The order is the documented contract. `wait_for_notifications` still requires every logged id, and the run's rule is a warning. |
| `faults/damage_reports.py`, `processes.py`, `disk.py`, `cluster.py` | `backup` and `restore` may exit with 1. | That is their documented status for damage. The report must name the corrupted segments and no others, and the audit after the restore is unchanged. |
| `faults/run.py`, `disk_faults.py` | New snapshots after a restore | An earlier disk now exits, which `rejoin_old_disk` asserts. The next rollback is shallower, but no more so than the first of a run. |
| `faults/device_checkers.py` | A sample past an undone end may be excluded without a successor's sample in its second. | `--replace-readings` does that. The query by address must have it, and one that was acknowledged before the restore is no longer excused. |
| `faults/device_faults.py`, `devices.py` | The change is repeated with its id and time, and there is a fault with an edge. | That is the runbook. `devices/test_replacement.py` repeats one without them. |
| `faults/defects.py` | Passes further arguments on | |
| `processes/test_rollback.py` | Ancestors are compared by hash. A forced change takes two generations, and suspends the token. | Documented |
| `processes/test_admin_token.py` | No assertion on a second node's error | I first restored it, and it failed: `2ca1875` removed that list from `status` on purpose. |
| `processes/test_forced_refusal.py`, and the other changed files there | More assertions; ports and imports | |
| `cluster/test_new_links.py` | A restored cluster's new link no longer waits for a dead node. | The deleted case asserted the opposite of an xfail that now passes. That node's disk could not return without `rejoin`. |
| `cluster/test_abandoned_backlog.py`, `test_failover.py`, `test_frame_fuzzing.py` | An xfail less, a case more, a larger corpus | |
| `support/simulated_cluster/` | Acknowledgements are recorded per tick; optional CPU costs; short periods for odd seeds; edge, alarm and register runs | The validators, seeds and durations are unchanged. |
| `benchmarks/fleet/`, `reference/` | Additions, and a fixed installation id | No check or limit changed. |
| `benchmarks/upgrade/` | No old sensors; means within 1e-12; suspended tokens | Documented |
| `collector/test_devices.py`, `devices/test_copied_flash.py` | A displaced device must be reported within 1,500 s instead of 300 s. | The old limit held by chance. In 30 seeds of the first test, `5d861fb` takes 250 to 1,420 s and the present code 240 to 1,200 s, with a median of 500 s for both. |
| `collector/test_rate_versions.py`, `test_scheduler.py` | Every buffered packet counts, instead of 60; longer blocks | Radio format 5 |

The other deleted tests belong to redating, forks, probes of webhooks, shelves of outages and the importer's guesses, which are gone. They were judged by their names, and 16 by their bodies. The only new xfail, in `processes/test_restore.py`, is a new case.

The changes up to `f73c66a` were reviewed too. `cluster/test_workers.py`, `processes/test_health.py`, the simulated node and `benchmarks/upgrade/` only gained cases and checks.

## Injected defects
A diff does not show whether a fault still reaches its target, so each of the nine defects was injected with seed 1, at load averages of 35 to 150 on 32 cores. Six were detected by their checker.

| Defect | Why it was missed | Now |
|---|---|---|
| `ack-before-fsync`, `skipped-fsync` | `cut_cluster_power` damages two of three disks. This seed corrupts one, which evidently kept most or all of the newest writes. Other checkers did report `skipped-fsync`. | The cut is repeated with an old and an empty disk: 796 and 4,177 violations of durability. Without a defect, it passes, with `damage_disks` and `restore_backups` after it. |
| `early-replica-change` | Both sides of the partition have owners, but neither answers a query. One lacks a recovered majority, and the other cannot confirm its configuration, which `ce3ad2c` began to require. `5d861fb` misses it too. | Open. Three cases of `cluster/test_superseded_replica_sets.py` fail with it. The fault run would need an audit of what the stale side acknowledged, after a further loss of disks. |

## Behaviour that got worse
- While a rollback hides a seal, all streams and queries of the link wait. In `5d861fb` only the seconds after that end did (`test_only_the_seconds_after_a_hidden_end_wait_for_the_recovery`). [410](410-sealed-register.md) chose that.
