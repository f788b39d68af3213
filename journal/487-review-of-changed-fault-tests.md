# Review of the changes to fault tests since `540c16ed`

This review, by a model that wrote none of the changes, continues [482](482-review-of-changed-fault-tests.md). The last commit that it covers is `5e3f69b2`.

## Method
Every changed file under `tests/`, `benchmarks/fleet` and `benchmarks/upgrade` was read as a diff, and `benchmarks/hosts` in part. A suspect test was run in its old form on the new code, or with an injected defect. In `src/`, the alarms, entries, edge, devices, storage and load shedding were read. The scheduler was read only in part.

## Memory and time in proportion to a sensor's interval
A corrected or backdated entry was revised in arrays with one element per second of the sensor's recent period, which is its `interval_seconds` if that exceeds four days. The revision runs on the owner's event loop.

| One correction, interval of 366 days | Added memory | CPU time |
|---|---|---|
| `540c16ed` | 5 MiB | 0.01 s |
| `a06018f9` | 2.6 GiB | 2.7 to 7.3 s |
| `82ef6f07` | 6 MiB | 0.01 s |
| With a rate of change, `540c16ed` | 2.5 GiB | 2.8 to 11 s |
| With a rate of change, now | **5 GiB** | **15 to 19 s** |

The revision now omits gaps of over a day if the interval exceeds the longest persistence time, so that no run has to be joined across a gap. It was compared with the dense revision in 430 random histories of entries, corrections, withdrawals, new limits and failovers. The first version missed a cancellation when a range began inside a gap. The last one differed once, by the acknowledgement below. The author of the revisions read it, and checked 80 further histories.

A rate of change stays dense, and is a known issue. A wrong guess was that its pairing tolerance could be capped at the longest window of seven days, since the later reading is itself one window from the expected time. The comparison refuted that: a window is rounded up to whole intervals.

One history showed a smaller fault, which is open. An alarm is acknowledged, its entry is withdrawn, the owner changes, and an earlier entry beyond the limit is made. In about half of the runs, on either path, the new alarm is raised and then gets the former acknowledgement. The cause is probably that `acknowledgements._is_repeat` takes an active alarm to cover all later seconds. The `raised` event is sent. This was seen only in one process, and not on real nodes.

## Weaker, and repaired in `eb1d10e9`
| File | Change | Repair |
|---|---|---|
| `processes/test_rolling_upgrade.py` | It became stricter about streams and entries. But no test finalized an upgrade without `--ignore-unreachable` any more, or checked three lines of `status`, the API's cluster version, and `gateway_offline` behind a refused gateway. | Those checks are back, and a short test finalizes without the option. |
| `delivery/test_link_state.py` | It computed the link's age from the oldest missing reading, which its next assertion checks, so that assertion could not fail. An owner takes the age from each sensor's newest block. | It computes the age as an owner does, and passes. |
| `entries/test_alarms.py` | A formula's test checked only the first event, since a revision sends one backfilled event instead of two. | It checks all events. |

## Dependent on the machine's speed or on the time
No run failed. The load average was 45 to 80 on 32 cores.

| Tests | Condition |
|---|---|
| `processes/test_rolling_upgrade.py` | Six runs on one core, three of them with random pauses of up to 3 s of the sensor, the gateway, the edge or the nodes. |
| The new cases of `entries/test_durability.py` and `test_sensors.py` | One core, with such pauses of the node. |
| 195 tests of entries and their alarms, which read the clock | Across midnight UTC, and with the import 90 minutes before the run. |
| 163 tests of failovers, worker faults, loads, the register, notifications, formulas, HTTP and the edge | One run each, on a core that they shared with a busy loop. |

## Allowances and changed workloads
| File | Assessment |
|---|---|
| `benchmarks/upgrade/checks.py` | An old sensor's last sample may be `lost`, but only if its flash marks it as interrupted. The manual allows that. |
| `devices/test_sensor_host.py` | It allows three `uncertain` samples instead of two, but still requires as many `ok` ones, with four seeds. The extra one occurs when no second is sampled twice, which depends on the seed's phase. |
| `benchmarks/fleet/rolling_upgrade.py` | It waits 60 s between nodes, as the manual now asks. With 10 s, the largest age was 141 s, so its figures are of an easier workload than before. |
| `benchmarks/hosts` | Its earthquake shakes the regular field, since full links of the irregular one did not catch up within a run. A stream may stall for the whole run, but its ages and missing readings still count. |
| `collector/test_backlogs.py`, `test_overload.py`, `test_envelopes.py` | One test of each passes on only half to two thirds of the radio's seeds, and two constants were chosen so that they pass ([375](375-tails-bursts-and-final-radio-figures.md)). They are deterministic, but show less than they claim. |
| `benchmarks/entry_aging.py` | It has a node's thresholds of garbage collection, which explains part of its gain. [471](471-deleting-parts.md) says so. |

## As strict, or following a documented change
| File | Reason |
|---|---|
| `cluster/test_overload.py`, `simulated_cluster/workers.py` | The cap on a tick is gone, and 20 offers are required. It fails if every offer is accepted. |
| `release/wire-schema.txt.xz` | The 12 removed lines are all of `delivery/1/entries`. Its only sender, `fetch_entries`, had no caller in any commit, and no release has it. |
| `collector/test_takeover.py` | The outage is 3 s instead of 6, since an overdue block is now requested as a message, which `test_retries.py` checks. It fails if every inherited block counts as overdue. |
| `collector/test_retries.py` | Its test of ignored increments passed without the call that it is about, until `d53a1f88`. It now fails without it. |
| `entries/test_part_deletion.py` | It fails without the wait for every replica, and without the renewal at a commit. The eight seeds of `cluster/test_random_entries.py` do not detect the latter. |
| `entries/test_model.py`, `alarms/test_rules.py`, `test_rule_updates.py` | They follow loads that keep only their new rows, the alarm of an infinite reading, and the revision after a wider valid range. |
| All others | Additions, and moved pages or names. |
| `docs/known-issues.md` | Each of the eight removed rows of entries and alarms has a fix and a test. That of a tightened limit reaches four days, not an unlimited time. The row with an unknown trigger now has one. |

## Three known issues that became limits
`e73e1863` moved them to the architecture. None was a wrong answer or a loss, and their figures remain.

| Row | Assessment |
|---|---|
| A backlog at 30% loss | It advances at 1.36 times real time, against a computed bound of 1.6 for this beacon format and duty cycle. That is a limit, though not one of the channel alone. |
| Bursts | The settled age fell from 79 to 72 s, and the worst from 114 to 77. The drain time is computed, not measured, and "minutes" had become "a minute or more". The page says minutes again. |
| Weak sensors | The part that is a fault, the rare calls, stays a known issue. The page said "within 3.5 minutes" for a p99 of 191 and 219 s on two seeds, and now gives that p99. |
