# Seals, excluded readings and revisions

## Problem
At `5d861fb` the system moved an installation's start whenever it inferred that the device's earlier samples belonged in the series. It compared sample values, the times of backups, and starts that the gateway remembered. Each inference had an ambiguous case ([305](305-design-review.md), section A), and four were wrong answers with at most one fault: a returning device supplied its substitute's seconds, a link's stream differed from the series, and `lost` rows became readings in two ways.

## Decision
**A series is a function of the register and the stored blocks, and the register says when a boundary is final.**

1. A command leaves the end *unsealed*. Nothing past it is delivered, nor is anything of a successor, or of an abandoned installation.
2. The owner, with a read quorum, replicates its configuration's generation and passes a read barrier. It then commits the seal: the end, extended over what is stored, and for an abandonment every gap.
3. A stored reading outside the view is *excluded*. `include` and `--replace-readings` move a boundary or open a gap, and record a `Correction(revision, start, end)`.

The revision counts only corrections and restores, so that two results of one revision agree whatever else was changed. A restore raises it to the incarnation's number, so no number is used twice.

## Options
| Question | Option | Assessment |
|---|---|---|
| Where is the seal? | In the link's records, as the final ends were | The successor's owner cannot see it, so a stream of the new link cannot wait for it. A seal on a minority can also surface after a later owner has delivered against it. |
| | **In the register** | One more commit per change. It renews the epoch, but keeps the collector unless the end moves. |
| What does an unsealed abandonment deliver? | Its stored readings | A block can arrive between the computation of the seal and its commit, be streamed, and then be masked. |
| | **Nothing** | So an abandonment is refused while an edge may hold its seconds; otherwise the installation's history would be unavailable for the whole outage. |
| What stops an owner with an earlier register? | The guard's list of ends | A seal or a correction increases an end, which that list takes for a rollback. It also applied only without a recovered majority, so not to a node that merely lags. |
| | **One generation number** in the link's records and the gateway | It stops the whole link's streams, not one address. Without the guard's three witness sensors, a rollback with a gateway restart went unnoticed, so `collector/end_witnesses.py` has them again; see [435](435-review-of-fault-tests.md). |
| Random id | Per installation | It defeats the sharing of `SensorColumns` templates. |
| | **Per command** | The key also has the sensor, link and address. `--installation-id` repeats it, since otherwise every restore would need a visit to each changed device. |
| Default range of `include` | All excluded readings | A returning device would replace its substitute again, with one careless command. |
| | **Up to the other devices' readings** | A backlog with later blocks behind it needs `--start`. |

[N144](bugs/N144-lost-rows-revived-by-a-returning-node.md) rejected masking because it hid acknowledged readings for good. They are now reported, and can be included.

## Overwritten seconds
The first version left a `LostRange` as it was: a later block won. A test on real processes then changed `lost` rows within one revision in three ways: an edge that returns after `abandon-spool`, an imported disk, and a newer backup.

| Option | Assessment |
|---|---|
| Exclude those readings, as in a sealed gap | Importing a disk would need an `include` per sensor. An imported `LostRange` would also hide delivered readings, and released stores would change rows. |
| Withhold them until the owner has recorded a revision | The first choice (`ec9270e`). But no command brings an edge back, so rows changed without one. |
| **Exclude a spool's readings, and withhold imported ones** | Chosen. The summary does not say whether the block or the `LostRange` came first, but the upload knows. It sets one mark per link, `edge/late-upload/1`, and from then on every such reading of that link needs `include`, which takes a whole dam. On other links the cause is `rejoin` or `restore`, which the revision's log entry names. |

Two gaps remain. The log entry does not say who ran `rejoin`, or for which node. And if a spool's only upload into lost seconds is accepted while their `LostRange` is being committed, the mark is not set, and those readings are treated as imported.

## Released data
`legacy_inventory.py` keeps every boundary, treats a redated end as sealed, and marks the other ends unsealed. The first seal uses a recorded final end. Only that module still parses the log, for an advanced start. `tests/release/test_released_registers.py` has 300 random registers that `5d861fb` itself wrote, with its rows and cursors.

A released cursor has revision 0. In a cluster that was restored before the upgrade, it is therefore told once that any row may have changed.

## Checks
| Check | Result |
|---|---|
| Simulated cluster, seeds 0 to 1,199 | No violation, with 5,223 commands, 811 corrections, 257,000 queries and 14,424 streamed `lost` rows |
| Fault run, seed 1: `change_inventory`, `restore_older_inventory` | No violation |
| Fleet of 2,000 sensors on 5 nodes, `change-sensors` | No wrong or missing reading, and no late link after the warm-up |
| From the command's exit to the seal; 3 nodes, no devices, load average 60 on 32 cores, one run | One sensor of 60,000: 0.06 to 0.29 s. 1,000 sensors on all 200 links: 6.9 s. |

Defects were injected to see which tests notice them:

| Defect | Simulated cluster, 40 seeds | Others |
|---|---|---|
| No extension of an end | 21 seeds | Random commands, released registers |
| No mask of sealed gaps | None | Random commands |
| Unsealed installations are delivered | None | Only `test_seals.py` |
| No check of the generation | None | Not the random tests. `test_rolled_back_ends.py` and `test_seal_service.py` assert it. |
| Final or redated ends are ignored | | Released registers, once they had readings after a final end. The first 300 cases had none. |

So the simulation rarely produces a late block in a sealed gap, or a hidden seal. It has no restore, alarm or notification, and it repeats the steps of `SealService` instead of running it.

Of the 18 reproduction scripts that change devices or addresses, 17 pass. `reassigned_backlog_acknowledged.py` expects the backlog in the series without a command. It is stored and listed as excluded, and the script passes after `include --start`.

## Size
The aim was over 1,000 lines fewer, and the source is only 157 shorter: 2,107 were deleted and 1,950 added. The estimate in 305 left out the routes, commands, client methods and advisory, and counted `backlog_guard.py`. That guard protects takeovers at one address, which seals do not touch.

## Left for device streams
[411](411-branches.md) has since done the first three.

- `series.register.get_source` maps an installation to one `(link, stream_id, start, end)`, and `StoredSeries` reads the summary through it. With several sources, `SpanPlan`, the arrays of `LinkSource` and the polls, which are indexed by address, must follow.
- A new flash at the same address is still merged into one stream, so the known issues about takeovers in a rollback stay.
- `storage/identities.py` matches installations by sensor id and error bound. Restoring a newer backup after a repeated change can therefore put two devices with different `installation_id`s at one address.
- `sensor_changes.py` still reads the log to tell a scheduled retirement from a past one.
