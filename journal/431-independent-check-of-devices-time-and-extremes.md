# An independent check of device streams, time, `/extremes` and the cluster backup

## Problem
Their authors had tested these features one by one, mostly in virtual time. Nobody had run an earthquake on real
processes and compared `/extremes` with the true samples while the backlog was outstanding.

## Method
Every node, gateway and sensor was a process on one machine, at a load of 30 to 70 on 32 cores. Settings were the defaults.
Each sensor was piped one line per second, whose value was the true time of writing plus 10,000 times the number of the
device's start. So each delivered row shows which process took it, and how wrong its timestamp is. One stream ran
throughout, and was compared with queries. Wrong clocks came from `tests/support/wrong_clock.py`. Each run was made once.

| Promise | Faults | Result |
|---|---|---|
| A piped 1 Hz sensor is never `uncertain` | None; phases of 0.1, 0.385 and 0.55 s, and a period of 1.02 s | Held. The worst timestamp was off by 0.66 s. |
| A restart continues the series | SIGKILL; reboots with a clock an hour, a day or three years off; a moved file; restarts every 20, 40 and 70 s | Held. Ages were like those of `5d861fb`, but for one of 78 s where that had 20 s. |
| A second device is stored apart, with an alarm | An erased, a restored and a copied flash, with the owner killed 3 s later | Held, except for 3 and 4 below |
| A replacement or move keeps every sample | The owner killed right after the command; `--reassign-flash` and `include` | Held |
| One wrong clock changes nothing | Three nodes, one 4,000 s slow, with a gateway 2 h fast, then paused, then down for 45 s and rebooted a day slow; all nodes down for 75 s | Held |
| `uncertain` is within its bound | A sensor paused for 4 s; the only node rebooted 2 h fast; steps of the gateway, the only node and a sensor | Held: 2.1 s within 4 s. The only node's wrong clock made all readings `uncertain` by 8,192 s until it was corrected. |
| An upgrade from `5d861fb` loses nothing | Backlogs of up to 110 s; a sensor restarted, and one first started, without a gateway; a replaced device; the owner killed | Held |
| A restore returns the snapshot, and sensors supply the rest | All disks deleted under running devices; three reboots, a replacement and a move after the snapshot, which were then repeated | Held: the final query equalled the stream |
| A backup is complete | One during an earthquake's backlog with a node down, one with the owner killed | Held: after the restore, 1,080,000 readings were within 0.05 |
| `/extremes` has the true extremes | Earthquakes of seeds 7731 and 9912, at speeds 8 and 14, the second with the owner killed; five periods, 2,071 responses | `min` and `max` held in every `complete` row. See 1 and 2. |

Without a fault, all 300 rows of the 120 s of shaking were complete 42 s of link time after its end. With the owner killed
at speed 14, that took 303 s. The poll's resolution was about 16 and 27 s.

## Found
1. **A `complete` row had a stale baseline.** For a period that began within the backlog, it was the last stored reading,
   from the middle of the shaking: an excursion of 10.7, where the row's minimum and maximum were 0.2 apart. 78 rows had such a
   baseline in the first run, and none in the second, after the fix.
2. **A row with a future `end` could be `complete`,** in the second after its block arrived. Fixed.
3. **An included older flash hides a loss.** The samples that the replaced flash had not delivered are `no_reading`, since the
   copy's downtime is stored as blocks. No record says where that downtime ends, so `include_branch` cannot make it `lost`. Open.
4. **A copy that starts within seconds can take the series,** and the running original becomes the second device.
   `duplicate_device` was raised. The manual said that the copy is the second device, and is corrected.
5. **A backup during an interrupted restore prevented its continuation.** The newest snapshot then had the nodes' own
   incarnation, and `cluster restore` asked for empty disks. With `--keep 1`, no snapshot could continue it. Fixed.

## Seen, and not pursued
- A node that is killed just as a restore starts sending leaves the link without a recovered majority until it returns.
  The command waits without naming it. `status` does.
- With one of three nodes killed right after a move, the critical alarm `replica_wait` was active for 17 s. I did not find why.
- `backlog_wait` was raised early, and cleared, on a single node whose clock was 2 h fast.
- A `partial` row can have extremes from outside its `start` and `end`, within the requested period: the readings are
  aggregated after the reports.
- `rokstad field` once printed `terminate called without an active exception` at its end, with every reading acknowledged.

## Not run
Edge collectors, the C sensor, MQTT, webhooks, limit alarms, the dashboard, a bucket by hand, a history of over one
hour by hand, power loss of a disk, radio loss with real sensors, drifting oscillators, and any outage of over two minutes.
