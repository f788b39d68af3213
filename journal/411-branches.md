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
`register_run.py` now restarts devices, gives them new or copied flashes with other values, includes branches, and restores the whole cluster. Runs with copies have no disk losses, because of the first case above. It restores by replacing the disks, without `rokstad restore`, and has no edge, alarm or time error.

