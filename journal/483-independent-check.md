# An independent check of the promises, with features in combination

`tests/faults` injects one kind of fault at a time, and most new features had only their authors' tests. This check, by a model that wrote
none of the code, lists what the brief and the manual promise, and tests it where features meet. It began at `540c16ed`.

## Method

```sh
python -m journal.experiments.promise_check DIR --seed 1 --replicas 3 --pauses   # all faults, in a seeded order
python -m journal.experiments.promise_check DIR --check --mutants                # each check must find a planted error
```

Five nodes run in three zones. One dam has two gateways, four sensor processes and an edge collector, and another has a gateway and two
sensors. A third is `rokstad field` with 8 sensors at 20 times real time, so that segments and tiers exist. Five formulas, a manual
sensor, HH limits and a webhook are configured. Each instrument shows its device's index and the time, so every value names its origin.

The recorder uses only the HTTP API, on random nodes: a stream that resumes from its cursor, queries of rows, aggregates, extremes and `latest`,
writes of entries, and a revoked token. The checker imports nothing of the product. From `tests/` come only the partition proxy, the log of
a sensor's samples and acknowledgements, the simulated reboot and the injected defects.

`faults.py` has 13 combinations, such as a restore during a backhaul cut, with the command and a node killed while it sends the history.
`--pauses` stops a random node for 1 to 12 s throughout, and `--old-python` begins with a rolling upgrade.

**The checker can fail.** Each of its 15 checks finds an error that is planted in a copy of a real record. With the product's tag check
removed it reported 69,602 wrong values, and with two delivered readings swapped, 18 violations of the order. With the old `devices/`, the clone fails.

## Finds

| | Find | Shown by | State |
|---|---|---|---|
| 1 | Clones of a running sensor without a pause merged, and raised no alarm. | 6 of 6 runs in virtual time with 20% loss. A forked sensor process raised no alarm. | Fixed: `devices/test_clones.py` |
| 2 | An edge never collected again what a restore had lost, since it kept the coverage of its uploads. Behind a satellite it never hands a link back, so those readings would be overwritten. | A gap that lasted until a delayed handback; then 4 of 4 runs in virtual time | Fixed: `edge/test_restores.py` |
| 3 | A backlog raised again an alarm that a move or retirement had cancelled, and nothing could clear it. | 6 of 900 `--register` seeds | Fixed: `alarms/test_series.py`; 0 of 900 further seeds |
| 4 | A difference of two inputs that moved together in a backlog raised a false HH, and cancelled it 1 s later. | 1 of 3 outages | Narrowed by its author in `fff2bda0`. The rest is a known issue. |
| 5 | An event that was found again after a restore had its former id and another state. | 5 events in 2 runs | Fixed by its author |
| 6 | After a gateway's restart, an owner granted airtime that an edge's lease had given to standing cells. | `--edge` seed 711102 | Fixed |
| 7 | `cluster recover` said that the sensors supply what is missing, also for links of entries. Nothing said that loads must be repeated. | Its output | Both commands say so now. |
| 8 | An alarm that only the lost history raised stays active at a receiver after a restore or recovery. | Every run in which the given-up sites ran on; 2 restores | Known issue |
| 9 | Of three nodes, B is cut off, a replacement is sealed, A loses its disk 0.5 s later, and C is cut off. A and B stream 16 s of the old device's readings, which later change without a revision. | `--register` seed 713312, at `cc7f1d89` | Known issue. Its row had required a rolled-back disk and the loss of the gateway's. |
| 10 | Packets collide when a sensor's clock steps after two beacons that the simulated radio has delayed alike. | Seeds 711135 (`--edge`) and 712095, at `540c16ed`. The clock's state was read only for the first. | Left: it costs a retry, and is the documented rule for a step. |

### Options for the clones

| Option | Verdict |
|---|---|
| Open a new stream every few minutes | Costs every sensor airtime, and only bounds the merge. |
| The collector raises an alarm for two verified blocks of one range | The readings have merged by then, and on a real radio the packets collide. |
| The time reply names the sender's address | Needs a new datagram version. |
| Counted nonces, and a complemented reply to one that another address has sent | Chosen: 25 lines, the same layout, and it acts before the first sample is stamped. |

Clones that never reach the gateway within 10 s of each other, and whose clocks show no pause, still share a stream. So can one second, if the first subscription is lost.
`test_a_jump_of_the_sensor_clock_writes_no_future_timestamp` shares its generator with the sensor, so the change moved its phase. Its old form
failed 3 of 60 seeds on the old code. It now runs four seeds, and bounds the sum of uncertain and dropped samples at 3, with at most one dropped.

### The three rows that 482 found moved

| Row | Judgement |
|---|---|
| The disks of an earlier, smaller cluster | A bug: a wrong answer, for which one old disk and a partition can suffice. It is a known issue again. |
| A C sensor's flash of 0.2.0 under another sensor's file | A limit of the old release, which recorded no label. It belongs in the upgrade guide, where it is. |
| A flash that is overwritten with an older copy in one outage | A limit: no record of those samples is left anywhere. The guarantee of samples had not named it, and does now. |

## The project's own harnesses

| Run | Result |
|---|---|
| Simulation, 200 new seeds | One collision: find 10 |
| `--edge`, 750 seeds | Finds 6 and 10 |
| `--register`, 1,800 seeds | Finds 3 and 9 |
| `--archives`, 300 seeds | No failure |
| CPU minutes for 2,000 seeds, in that order | 111, 71, 64 and 75 |
| `python -m tests.faults --seed 7 --defect all`, at `540c16ed` | All nine defects gave violations. `early-replica-change` failed `latest` instead of its expected checker, so the command exits 1. |


Each seed of those rows ran on the main branch of its time, from `540c16ed` to `7739d641`. At `fb9f57b1`, after the last fix, 400 more seeds of the four modes passed.

## The result on the frozen code

Five runs are at `99525944` and one at `fb9f57b1`, with the seeds 41 to 46. They have all 13 combinations and a rolling upgrade from `540c16ed`: 21 faults in all,
with three or five replicas, and four runs with random pauses.

| Promise | Evidence | Result |
|---|---|---|
| A value is within its bound, and is its own device's sample | 539,540 streamed rows, and those of 6,222 queries | Held |
| A stream is in order, with no gap or repeat, on any node and through restores | One stream per run, resumed every 20 s | Held |
| Acknowledged or delivered readings survive a minority, a site, and old, empty and damaged disks | Each query against all earlier rows and 503 acknowledgements | Held. From a restore until the sensors have resent, missing rows are excused. |
| Every sample is delivered, and none is `lost` | 19,074 samples of the sensor processes | Held |
| Stale rate versions are refused | Only through the values. `tests/faults` sends stale packets, and found its `stale-version` defect. | Not checked directly |
| Edge: collection in a cut, with a power cut, a replacement, a move, a key rotation, a site's loss and a restore | The rows above | Held |
| Edge: the dam is warned within 5 s | 9 crossings | Held: at most 1.7 s |
| Uncertain time is reported, also by formulas | 983 `uncertain` rows after power cuts | Held |
| A row changes only by a command, and the stream announces it | Every row against the final query; an `include` and a repeated move | Held. Find 9 is the exception in the simulation. |
| A copied flash or a clone is stored apart | One of each | Held. In the upgraded run the sensors kept the old program, and that clone raised no alarm. |
| The last site resumes, and the given-up nodes exit | 2 recoveries, with new nodes afterwards | Held |
| A backup survives a node's failure, and an interrupted restore continues | 3 restores | Held |
| A revoked token never works again | 5,801 requests | Held |
| Aggregates are exact, also with damaged segments and tiers | 3,012 results; 45 damaged files, for which the nodes logged 10 events | Held. The archives had a few hours. |
| `extremes` are within the true ones, and equal them if `complete` | 1,103 complete and 2,024 partial rows | Held |
| `latest` never goes back | 3,097 results | Held, apart from restores |
| A confirmed entry, correction or withdrawal is visible on any node, also through a formula | 4,284 writes | Held. After `cluster recover`, the client continued from what was stored. |
| Formulas are within their bounds | Five formulas, in the rows above | Held |
| Each excursion is one occurrence, none is false, and an id denotes one event | 51 spikes and 243 events | Held |
| A receiver ends with each alarm's state | The same | **Failed** for `site_unavailable` in both recoveries: find 8 |
| A rolling upgrade stops no collection | Nodes, gateways and the edge | Held. Going back and finalizing were not tried. |
| No process logs an exception | All logs | **One**: after a pause of 12 s, uvloop logged a reset TLS handshake as an error. It had no other effect. |

Not checked here: MQTT, email, the dashboard, large loads, retention, S3, dam-limited tokens, a slow backhaul on real processes, power loss with unsynced
writes, and anything at the fleet's size. The radios of the sensor processes lose no packets; the field's loses 10%.
