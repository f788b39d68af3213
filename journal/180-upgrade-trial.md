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
