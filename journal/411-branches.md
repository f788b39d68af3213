# Branches: one stored key for a line of streams

## Problem
[310](310-stored-block-key.md) keys a block by the id of its device stream, which changes at each restart. A link whose 300 sensors restart daily then has 1.1 million keys after ten years. Everything that is per key would grow with them: the coverage in an owner's summary and in a claim, a Parquet tile per key and hour, and a dense row per key in each tier set. 310 left that to "load them by period", which means a second, lazy form of the summary, the archive and the tiers. I did not build it, so this comparison is by counting.

## Decision
**The owner appends a child stream to its parent's *branch*, and records are stored under the branch's id.**

- An installation's first branch has its address as id, so ordinary data is stored as before, and nothing was migrated. Any other has `2⁶² + 4096 × (id of the stream that began it) + address`.
- A stream joins a branch only if it descends from the previous one and none of its seconds is stored or being written there (`series/branches.py`). The `Branch` record is on a majority before any block that depends on it.
- A collector only proposes streams. An edge decides for itself, but uploads streams, which the owner places again. That removes the first objection of 310 to this option.
- A `Branch` lists two streams, and those with uncollected seconds.
- `series/view.py` maps branches to addresses inside the `Publisher`, so alarms, drift, MQTT and streams know nothing of them. Direct reads use `series/reads.py`. A view is a list of `Source(stream_id, start, end)`; loaded values and formulas can be further kinds of id there.
- An operator's choice is `SensorInfo.sources`. The former device's gaps become sources without a branch, so its late blocks change no row.
- A time error is a `TimeErrorRange` in the same write as its blocks. In the `Branch`, an imported backup would have lost it to a greater revision.

## What it costs
| Case | Result |
|---|---|
| A rollback hides that a copy has continued a branch, the node that has it is absent, and the original returns | Two values under one key. This is the second objection of 310, and stays a known issue. With a key per stream, the rows would still change, but they could be told apart afterwards. |
| A restored flash starts within the last block of a parent that only a minority has stored | The same, for under one block. Not seen in the simulation. |
| A stream's parent is unknown, because the flash has overwritten it or the cluster was restored | It continues the followed branch if it starts after the stored end. This is an inference. Without it, every restarted sensor would need a command after a restore. |
| `storage/identities.py` and `readdressing.py` | They stay. Rates, alarm state and the alarm log are keyed by address anyway, and released backups need them. An identity now has the installation id. Series starts stay too, one per branch. |

## Options
| Option | Why not |
|---|---|
| A new branch whenever some replica is absent at a restart | It closes the first case. But a power cut that takes a node and all sensors would make the whole link sparse for good. |
| A new branch whenever no majority has recovered | The original device needs no restart in that case. After the recovery, one stream's blocks would also be under two ids. |
| Small numbers for other branches | No change of the log. But two owners can give one number to different devices. `BlockBatch.id_offset` gives the same compatibility. |
| No record of a first device without a recovered majority | Its alarms would be missed. It gets a *provisional* branch after 20 s, which streams do not deliver. |
| `ok` with an added column for uncertain time | A released program would take the reading for exact. It is a new state. Aggregates keep it in `ok_count`, so that their four counts still add up. |

## Measurements
`python -m benchmarks.history.restarts`, one run on a busy machine, 300 sensors:

| Days of daily restarts | 2 | 365 | 3,650 |
|---|---|---|---|
| Bytes that branches add to a link's summary | 15,267 | 18,267 | 18,267 |
| Owner's CPU per restart | 48 µs | 40 µs | 40 µs |

Archives and tiers do not see restarts at all. Ranges of uncertain time do grow, by one record per episode.

| Two days, all 300 ids | Bytes per reading | Archiver's CPU | Daily aggregates | An hour's readings |
|---|---|---|---|---|
| Addresses | 0.47 | 7.6 s | 5.1 ms | 16 ms |
| Sparse | 0.81 | 44 s | 3.4 ms | 29 ms |

So a link on which most sensors follow a second flash should get `replace-sensors` instead. Tiles by position in the segment would remove the difference.

## The simulation
`register_run.py` now restarts devices, gives them new or copied flashes with other values, includes branches, and restores the whole cluster. It restores by replacing the disks, without `rokstad restore`, and has no edge, alarm or time error.

Seeds 0 to 999 pass, with 3,859 changes of devices, 312 included branches, 297 restores, 1,530 copied flashes and 225,892 queries. None reaches the first case above. Earlier runs found:

- A query failed for ever after an inclusion, if the former device had not reported its first sample.
- Records that were committed before an epoch's first merge went through an empty view.
- Two livelocks of the collector: a restart during a stream inquiry, and an included device with an unknown rate.

| Injected defect | Failing seeds of 120 |
|---|---|
| Any root joins the followed branch | 41 to 43 |
| A stream joins although its seconds are stored | 1 |
| An inclusion leaves the former device's gaps open | 31 |
| An inclusion reports a range that is 5 s short | 0; `test_second_devices.py` asserts it |
| No provisional branches | 0; `test_branches.py` asserts them |

The first two passed until the run also compared each branch with its flash. An owner only fills gaps, so mixing two devices changes no delivered row, and the model of rows cannot see it.

## Related changes
- **Hidden seals.** The sealed generation now lists the last four seals, with their addresses and first second, and the gateway holds a copy. An older register withholds only those rows.
- **A restore without an incarnation.** A restored node begins a revision if, for one of its links, the replicas that are not intact form a majority. It counts an erased node that has already adopted the configuration as intact, and forgets the duty if it stops within that second.
- **Arrow aggregates** have the two new columns only on request, because the released client checks its schema. So that client, and a direct Arrow reader, get uncertain readings in `ok_count` unmarked.

## Left
- A `Branch` record is never removed. A device that loses its flash at each start adds one each time.
- `include --branch` takes one sensor per command.
- A predictor's warm-up reads the branch whose id is the address, also after another was included. That costs bits for a few minutes.
- The periodic report and alarm events do not show a time error.
