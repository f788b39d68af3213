# N1: after one empty disk, another device's samples replaced acknowledged readings

**Found by** a model that tested the core. With one replica behind, one empty and the third away for 40 s, 62 of 70
acknowledged rows took a displaced device's values. [N11](N11-rollback-replaced-device-or-false-duplicate.md) has the same cause and fix.

**Cause.** A collector that starts without a recovered majority doubted only the rates. It trusted the missing or old series
id, requested the past seconds from whichever device answered, and was rarely replaced after the recovery. Blocks carry no
series id, so replicas cannot prefer the right copy.

**Options.** Not collecting without a recovered majority is the simplest, but a dam then has no readings after a restart with
one node dead, which the documents promise and a fault test checks. Binding no device at all was the first
attempt: five tests of the simulated cluster, whose links begin without a recovered majority, then stored nothing.

**Fix.** Such a collector allows no takeover, and binds no displaced device. It defers all of a new device's seconds from
before its own start, and each such gap of a known device that is long enough for a takeover:
that needs a block length of silence, and two more beacons before the successor's first block. The recovery always replaces it.

**Cost.** Until a majority has recovered, successors and backlogs of more than a block are not collected, and streams wait
at them. Live readings continue. The recovery costs one new epoch.

**What remains.** A second device that never heard of its displacement can become the bound one in that period. No stored
reading changes, but it is later acknowledged the seconds that are stored from the other, which raises `duplicate_device`.
A test that is marked as expected to fail shows it.

**Tests.** `tests/cluster/test_rolled_back_devices.py`. The three scripts exit 0.

A model that tested the fix showed the cost on real processes: after a 40 s outage of the nodes and the gateway, with one node of three
still down, a stream stood still until that node returned. We keep the fix, since a wait is better than wrong readings. `status` now
says that streams may wait, but no alarm does. A test that is expected to fail shows it.

## Regression: backlogs waited after a restart with one node dead

**Cause.** The fix took every unrecovered majority for a rollback. Harm needs both a disk that lost records and a second device.

**Rejected.** A merge rule cannot help, since both devices' readings would have been acknowledged and streamed. Writing a takeover
to all replicas would stop takeovers while one node is down. A device's own acknowledged position proves nothing about a
successor that it never heard.

**Fix.** `collector/backlog_guard.py` holds a long gap while the sensors report their rates, and defers it only on evidence: an
empty disk in the majority, a newer rate at the gateway or a sensor, or a second device. A takeover renews three other sensors'
versions, so that their flashes show a rollback past it. The evidence is replicated until the recovery. Takeovers work again without
evidence of a loss. Any remaining wait, also that at an overwritten range, raises `replica_wait`.

**The remainder.** The returning device's rate record superseded its successor's. A takeover now has a record of its own, which binds
the successor again after the recovery. The replaced device is a duplicate, and takes no acknowledgement.

**Cost.** If a sensor is silent, the backlogs start a block length later.

**What remains.** With an old snapshot, a lagging and an absent replica, a restarted gateway, and the successor and the three
sensors silent, the owner's inputs equal those of a power cut. A replaced device that returns then replaces the successor's readings.
No owner can both wait there and collect after a power cut. A later look at evidence of the kind that N77 added changes nothing: every
holder of it has restarted, is silent or is dead in this case, and the two histories leave the others in the same state. Also, live readings of a replaced device stay stored, so a successor that
sampled unheard throughout the rollback is acknowledged those seconds.
`test_unheard_successor_is_not_acknowledged_seconds_of_another_device` shows that in the simulated cluster, as an expected failure.

**Tests.** The two expected failures in `tests/cluster/test_rolled_back_devices.py` pass. Others there show each kind of evidence alone.
