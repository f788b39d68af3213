# The 77 cases of release 0.2.0, and what identity and time have left

## The scripts
At `841555a1`, 67 passed unchanged. The other ten:

| Script | Cause | Now |
|---|---|---|
| `backup_stale_configuration`, `backup_reused_address`, `restore_damaged_backup`, `backup_during_drain`, `restore_after_wrong_clock` | A restore suspends the script's token. | Pass with `restore --keep-token` |
| `continued_query_gap` | The client gets packed readings, so the response ends before the byte at which the script cuts it. | Passes if that size is measured with the header `Rokstad-Packing: 1` |
| `reassigned_flash_hides_readings` | Its second flash is a second device. | Passes after `instrument include --branch` |
| `successor_earlier_start` | It waits for a series report and a takeover, which are gone. | `collector/test_devices.py` checks that both devices' acknowledged samples are stored. |
| `shared_link_rule` | **A regression.** A dead link's alarm escalated only at the next periodic check, up to 30 s late. | Fixed, and passes unchanged |
| `misread_files --case plan-period` | **A regression.** `plan` finds a p99 age of 61 s for a link of one sensor, and refuses. | Fixed in [375](375-tails-bursts-and-final-radio-figures.md): probes for shaking made the blocks late. |

`gateway_after_restore` and `restore_to_joining_node` were run with `--keep-token` only.

## Alarms in the simulation of the register
Register commands and restores ran in one seeded simulation, and alarms and notifications in another. `--register` now runs all together. Its model adds that each limit which a sensor's last value has reached has one active alarm on any link, and that the webhook knows its state.

- If a move does not cancel the old link's alarm, 4 of 6 seeds fail. If no state is transferred, none does, since the values raise the alarm again.
- Seeds 100 to 499 found that late readings could make an ended alarm active without an event, in 3 seeds. Fixed.
- In 4 of the seeds 7,000 to 7,299, an event that was found again after a restore had its former id and another `is_active`. That is a known issue, and the model now takes the newest copy after a restore. Ids that depend on the incarnation would fix it, but a disk that rejoins would then add each occurrence twice.
- No seed had one alarm active on two links, which was once seen on real processes.

## Size
The aim was 3,000 lines fewer. It is missed.

| Change | Lines of source |
|---|---|
| [Import](400-import-column-mapping.md) | −286 |
| [Outbox](330-outbox.md) | −360 |
| [Incarnations](340-incarnations.md) | +215 |
| [Seals](410-sealed-register.md) | −157 |
| [Streams](420-device-streams.md) | +18 |
| [Time](423-uncertain-time.md) | +97 |
| [412](412-gateway-witness.md) to [414](414-jumps-and-clones.md), and the fixes above | +383 |

Of the files that [305](305-design-review.md) wanted deleted for streams and incarnations, three remain, and a search for unused code found none in these areas. I examined these candidates, and deleted none:

| Mechanism | Why it stays |
|---|---|
| `storage/readdressing.py`, `identities.py` and `node/store_identities.py` | Changes that are repeated in another order, and released backups, put an installation at another address. Without the transfer, its acknowledged readings could not be imported. |
| Provisional first branches | They cover a gateway with an empty disk. |
| `series/recoveries.py` beside the late uploads | With one rule, an imported `LostRange` would hide delivered readings. |
| The log entry that tells a scheduled retirement | A recorded flag needs the same code as a migration. Without it, a slow clock reopens a sealed end. |
| The probe of a removed node's port | Every removal would need `--stopped`. |
