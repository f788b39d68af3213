# The independent check of radio format 3

## What the runs found
The fault run and the seeded simulation had not run on format 3. No run violated durability, the error bound, order or rate versions.

| Fault | Found by | Fix |
|---|---|---|
| A light link's backlog grew for 6,000 s. The lease stayed in force, but a standing message continues from a symbol that the backlog withholds. | Fault seeds 4111 and 4112 | A long backlog no longer keeps the lease. |
| A stopped sensor was never acknowledged if a failover interrupted its admission. | Simulation seed 642 of 2,000 | It is asked for its rate. |
| A successor granted airtime in its predecessor's frame or lease: 487 bytes in one second. | `check_radio_budget`; seeds 13, 31 and 63 | See below. |
| etcd had two quorums with one cluster id, and their coordinators made 370 configuration changes in six minutes. | `roll_back_replica_set_change` as the first fault | Members compare their voters, and the smaller group rejoins. |
| A duplicated reply put one beacon on air twice. | Seed 604 | The gateway drops it. |
| `simulate` blamed a sensor for a beacon that the radio had delayed by 2 ms. | Seed 12 | The delay counts from the end on air. |

## The predecessor's airtime
| Option | Result |
|---|---|
| Always wait for the longest frame | It failed the test that a successor collects the first blocks within 10 s. |
| Replicate the frame's length and the lease | A beacon precedes its record, so the fault run still overlapped. Kept for restarts of the gateway. |
| **The gateway passes on what its last beacon left in force** | Exact, and no wait once the frame has ended. |

## What a rollback still causes
Both need an owner whose whole majority lacks the newest state.

- It grants airtime in standing cells that it does not know, until the lease ends. The alternative is silence for up to 120 s.
- Events that the other branch had logged but not sent stay unsent: 4 and 5 of about 5,000. Sending them later would put a stale `cleared` after a newer `raised`.

A crossing whose start had been corrected also gets a second id: 2 of 13 in `experiments/alarm_log_rollback.py`.

## Review of changed expectations
A model that had not written them reviewed these.

| Change | Verdict |
|---|---|
| A second that only `latest` showed needs only a row in queries | Right for queries. But `check_gaps` had stopped at the newest stored block, and would have passed a hidden gap. Restored. |
| `no_reading` before a restore undoes an installation's end | Right: it covers only unacknowledged seconds after that end. Its boundary preceded the nodes' death, which gave 13 false violations. |
| `check_notifications` allows a repeated id | Too wide: a renumbered event could replace a confirmed one, or be in one log twice. Both now fail. |
| The resumed owner's test blocks the gateway's later messages | Right. It runs both ways, and the blocked way must refuse a reply. |
| Two halved planning tests | Right. The load is the same in the first, and both passed at their old sizes. |
| `>= 10` processes in the demo | Right. It is a precondition, and none may remain afterwards. |
| Entry 170: aggregates and limit alarms omit -7999, `invalid_count`, status 202 | Right. All are documented, and a revocation with 202 must still survive. |
| `tests/collector` since `a51c5a4` | No limit is looser, and three are stricter. The scheduler's tests now use a real link, and the frontier's only constant values. The rest followed the format. |

## A full run at `2fd1815`
Seed 4111 ran all 31 faults. 18 of the 20 checks pass, among them those of the four promises. `radio_budget` has 13 violations, of which the three printed follow a majority's rollback, and `liveness` times out waiting for the webhook. Those are the two limits above, and no check was loosened for them. The 2,000 simulation seeds pass.
