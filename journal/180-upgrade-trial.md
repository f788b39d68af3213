# Upgrading from 0.1.0

## Problem

The radio, the transport, the configuration and the flash all changed format. Each migration had its
own test, but nothing had run them together on a cluster that 0.1.0 had filled.

## Options

| Option | Verdict |
|---|---|
| A rolling upgrade | Not built. It needs both radio formats and both transports in one program. Sensors buffer 72 hours, so a full stop loses nothing. |
| Run 0.1.0 in the test suite | No: it needs the git history and aiomqtt, and took 207 s. |
| A script for the real run, and its files as a fixture | Chosen. `tests/release/test_upgrade.py` collects the real backlogs in virtual time, in a few seconds. |

## What the trial found

- **A device without a backlog was never acknowledged.** A migrated flash has a new series id, which
  only its first block states. A retired device sent no block, so it asked for admission without end
  (10,060 packets in about three hours of link time), and `field` never exited. Two fixes failed.
  Asking on a presence answer missed devices that nobody calls. Asking among the addresses with
  demand missed those with none. The scheduler now checks all addresses every 16 s.
- **A replaced device could not send its backlog.** `provision` wrote no file for it, and its old
  file is refused. Hence `--former-devices`.
- **The 0.1.0 client cannot read query results**, because it insists on its own Arrow schema. Serving
  that schema would hide `is_invalid` by default, so this is a listed break.

## Result

`python -m benchmarks.upgrade` at `2c7b266`: 18,423 stored rows, 11 alarms and 18 events were unchanged,
apart from the wording of open drift alarms. None of the 27,464 readings after the upgrade was wrong,
and only the abandoned device's were lost.

## From a51c5a4, and on starved cores

One trial from `a51c5a4` reported that the webhook lacked the acknowledgements that the old nodes had left unsent. Four
trials on a large machine did not. So we ran it with `taskset` on two busy cores, and in separate stages.

- **The missing acknowledgements are what a repeated stage gives.** Interrupt the stage `upgrade` once its nodes run,
  and start it again in the same directory: exactly that check fails, for exactly those events. The first attempt's
  webhook had received them. The failed trial's logs are gone, so this is the only cause that we could reproduce, and
  not a proven one. The trial now refuses a second attempt. No path in the notifier moves a cursor past an unsent event.
- **A restored flash file dropped a sensor's first two or three samples.** This was the product's fault. The copied
  directory made each file a restored one. Its downtime was marked `lost` until the file was opened, but sampling
  begins before the imports, and a second is written only once. The mark now ends where sampling began.
- A slow first start of `a51c5a4` raises `link_unavailable` before the trial has created its channel. The check
  expected those events too.
- The drifting sensor was back for exactly the 300 s that a return takes, but returns are reviewed once a minute. Its alarm
  cleared only if the last blocks were evaluated together. It is now back for 400 s.
