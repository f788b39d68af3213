# An independent check of incarnations, the register, the outbox and the edge

A model that had not written these mechanisms followed the runbooks on real nodes, gateways, sensors and edges.

## Method

Each device sampled 10,000 times its own number plus the time, so a value shows its device and its second. A client
streamed by cursor, queried everything every 1.5 s, and polled the rate versions. It checked each value, the order of the
stream, and that no row changed within a revision or outside the ranges that a checkpoint named. A webhook recorded the
alarms. The clusters had 1 to 5 nodes, 2 to 6 sensors and `max_age` 10. Each scenario ran once or twice.

| Promise | Scenarios | Result |
|---|---|---|
| Values are right, and a stream has no gap or repeat | All | Held |
| Seconds that nobody has are `lost` | A flash is erased around a restore of all nodes, of a sole replica, and a give-up | Held |
| Rate versions only rise | `field` with 120 sensors for 2,400 s, through a failover, a restore and a give-up | Held. A new flash after a restore shows version 0, as the higher one went with the disks. |
| A disk of another incarnation never wins | Given-up sites resume while the last one is paused; `--force` and `rejoin` | Held |
| No revoked token or edge works again | A backup and a `client.toml` from before the revocation | Failed, fixed. It still fails while a majority of empty nodes runs before the restored ones. |
| A row changes only with a revision | Changes of devices during failovers, `include`, a reassigned flash, a repeated change | Held |
| | A spool or a backup supplies `lost` seconds | Failed, fixed |
| | All replicas of a link are restored, but no incarnation begins | Fails; see the known issues |
| No refused or slow event delays another alarm | Status 400 and timeouts for two sensors, through two failovers | Held: other critical events arrived within 2 s of their sample. `notification_refused` cleared at once, which is fixed. |
| A zone can fail | Pause, kill and `remove-zone` | Held. `site_unavailable` came after 21 to 24 s. |
| An edge deletes only what a majority has | A killed edge, an erased flash | Held |
| | A restore has undone the installation | Failed, fixed. If the changes are repeated in another order, the readings are kept, but not stored. |

`cluster recover` without options, which the runbook uses to look, began an incarnation if the silent nodes had returned. It
now refuses.

## The token of `client.toml`

An old offline copy with an old backup looks exactly like a current one, so nothing but the operator can vouch for that token.

| Option | Why not |
|---|---|
| `restore` writes a new secret | It runs per node and on other hosts, and cannot know whether an incarnation will begin. |
| A second, dormant secret in `client.toml` | Whoever copied the file has it too. |
| Suspend it, with no exception | Every consumer that uses it stops, even if the operator knows better. |
| Suspend it, unless `--keep-token` | Chosen. `recover` and `--force` write a new token, and after `restore` one command does. |

Edges are suspended likewise. Owners keep waiting for a suspended edge's spool, so a forgotten edge raises `edge_spool` and
loses nothing. Provisioning a suspended edge gives it a new credential.

## Import

Journal 400 took numbered sensors for undecidable. Most such files give evidence, which is now a reason to refuse and never
to decide: ids recur in complete rounds, the other readings step less within an id than between rows, or each file has one id.
With few rows, or with fractions, the first two must both hold. Two spellings of an id are refused unless the files show two
sensors.

Of 942 tables made from pairs of columns of the three real logger files, with 12 to 1,000 rows, none was refused.

Still read as readings: ids that occur once or in consecutive periods, and up to about 20 rows of sensors with similar values.
