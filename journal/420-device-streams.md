# Device streams on the radio

## Problem
At `5d861fb` a tag covered a random id of the flash, which a copy shares. So the sensor guessed whether it was a copy, from inode numbers, change times and serial numbers, and the collector guessed whether a second id was a duplicate or a successor, from silence and boot ids. After a rollback it also held back backlogs, on the evidence of three witness sensors. [310](310-stored-block-key.md) and [311](311-radio-format-5.md) proposed streams on paper, and [411](411-branches.md) has the stored side as it was built.

## Decision
**The device opens a stream before it stamps a second in a boot, and every tag covers the newest stream's id.** The collector walks from an unknown stream to a recorded one and proposes those between. It decides nothing. [The protocol page](../docs/reference/protocol.md#streams) specifies it, and [421](421-admission-watermark.md) has the acknowledgements.

| On paper | Built | Why |
|---|---|---|
| An id of 62 bits, with the installation's id in the hash | 32 bits, of parent, nonce, start and time error | Records are keyed by branch, so an id must be unique only at one address, and the key binds the installation. The parent's whole id then fits a packet of 20 bytes, so there is one report instead of a short and a full one. An upgraded flash's `series_id` is a parent like any other. |
| Older streams by a second that they cover | By their depth in a journal of their own | The run journal has no room for a nonce, and an empty stream covers no second. |
| Blocks are split at the recorded starts | Never | A branch has one key. |
| A report before the first block | The introduction stays, with the header as its prefix | A report for each of 300 sensors adds about 26 s to a cold start. |
| A restart's report goes out once | It repeats until the admission | At 5% loss, 15 of 300 sensors would send syndromes that can never verify. |
| A second device has a row in the scheduler | It has its own path, with whole messages | It needs no predictor, rate or cell, and the block path stays free of identities. |
| A reassigned flash's backlog keeps its keys | The collector also proposes its streams at the former address, and stores that installation's missing seconds there too | That needs no installation on air. It works only on the same link, and the new address still collects and excludes the whole flash. |

A new or restored flash no longer takes over by itself. That was the inference with the ambiguous cases: a silent original cannot be told from a dead one. It costs a command after each exchange of a flash. `rokstad field` starts with empty flashes, so it names an unknown parent where a series has earlier readings.

## A link that restarts
All 300 sensors of `tests/support/link.py` restart for 10 s, on the ideal radio. The ages are the p99 of the 90 s of samples around it, for two seeds.

| Design | Age, s | Bytes in 240 s |
|---|---|---|
| No streams | 56, 58 | 21,400 |
| A flagged presence byte in the block's cell, then a granted report | 132, 131 | 30,300 |
| The same, but six flags in a row make the collector ask every sensor | 111, 111 | 30,300 |
| **The report in the block's cell** | 79, 83 | 29,000 |

My guess was that the first would add 10 s. But standing cells take half of the airtime whether they carry a block or one byte, so reports and repeated blocks shared the other half. Asking everyone did not help, because the overdue sensors had to go first and the others still wasted their cells.

The rest is physical: one cell and one admission per sensor are 7 kB, or 28 s. On the FSK radio the p99 is 103 to 106 s against 70 to 74, for three seeds, and the samples of the two minutes after the restart are late. A change of link time's error costs the same.

## Cold start and gains
The header has 5 bytes where the series id had 4, and an admission is no longer part of a command. With 300 sensors on FSK, the p99 age of the first two minutes, as the mean of eight seeds:

| | Age, s |
|---|---|
| No streams | 70.9 |
| Admissions at 8% of the airtime | 73.9 |
| At 2% while blocks wait | 72.4 |
| And the grant's margin holds the fifth byte | 70.8 |

With two thirds of the sensors off, the largest age exceeded 120 s in 10 of 20 seeds, against 5 before. Failed syndromes were waiting for the blocks of sensors that had never answered. Without that wait it is 1 of 20.

Gains are from `benchmarks.link_targets`, from seed 9101, at `0a7af6ae` and with streams:

| Workload | Seeds | Before | After |
|---|---|---|---|
| `hardware-operating` | 3 | 1.973 | 1.975 |
| `operating` | 3 | 2.550 | 2.551 |
| `lossy` | 3 | 2.244 | 2.237 |
| `hardware` | 1 | 1.976 | 1.965 |
| `hardware-operating-440` | 1 | 1.966 | 1.966 |
| `irregular` | 1 | 2.082 | 2.075 |
| `split` | 1 | 2.664 | 2.656 |
| `outages` | 1 | 2.573 | 2.563 |
| `weak` | 1 | 2.197 | 2.227 |
| `garbage` | 1 | 1.247 | 1.236 |
| `earthquake` | 1 | 2.001 | 2.007 |

The streams of that run lacked the last two rows of the previous table. Its `lossy` had one late sensor in one seed, and its `hardware` a drifting p99 of 61 s. At `be418a6c`, `lossy` is on time in all three.

## What the random test found
`tests/collector/test_random_devices.py` restarts, copies and deafens up to three devices at one address, whose packets collide, under owners and edges with complete or unknown rates.

| Find | Cause |
|---|---|
| A false acknowledgement, in 1 of 60 seeds | A walk that reached the root inserted the common ancestors into the branch. The fork from them then passed as a stream with an unknown parent. |
| The series' own device stayed displaced | Its admission waited for its rate, which a displaced device does not report. It now gets a provisional one. |
| A walk never ended (found by the cluster simulation) | The device restarted during it, which shifted the depths. |
| A second device was not found within 25 minutes | Claims came every 240 s, and led to reports that half of the devices answer. |
| Two new devices whose answers always collide were never heard (found by hand) | Only unreported and displaced devices claimed. Now any without an admission does. |

Afterwards 150 seeds each with one, two and three devices had no violation, and one of the last did not finish in time.

## Limits
- A clone of a running machine shares its stream.
- The reports of two displaced devices collide, so a third device at an address may never be collected. The alarm is raised by the second.
- A flash that is restored within one radio outage looks like a power loss. The write mark used to make those seconds `lost`.
- After 2,511 streams that no collector has heard, the journal forgets the oldest, and with them their time errors.
- A second device's blocks are collected oldest first, one packet per frame. Beside 300 sensors on FSK, one run collected 24 readings per second without delaying the others, so a full flash takes three hours. That run found the device after 9 to 12 minutes: a claim cell comes every two minutes, and is used half of the time.

## Reproduction scripts
| Script | Now |
|---|---|
| `reassigned_backlog_acknowledged.py` | Passes without a command, unlike in [410](410-sealed-register.md) |
| `reassigned_flash_hides_readings.py` | Its second flash is a second device, so it stops before its trigger. With `--control`, which reassigns the first flash, it passes. |
| `successor_earlier_start.py` | It waits for a series report, and expects a takeover. `test_devices.py` checks that both devices are stored. |
| `backup_stale_configuration.py`, `backup_reused_address.py`, `restore_damaged_backup.py`, `restore_after_wrong_clock.py` | They end with a harness error after their restore. The last names the suspended token, and the second stops at the same step at `3463b32`. I did not examine the other two. |

The upgrade trial passes its checks of readings, streams and MQTT from `a51c5a4`, `9348237` and `5d861fb`. Its simulated link now continues with a later scenario, since `rokstad field` cannot resume a run of an earlier release.

## Size
The aim was over 1,000 lines fewer. The commits delete 1,935 lines of source and add 1,953. The guessing is gone, but collecting a second device (200 lines), the sensor's admission table (125) and the reassignment are new functions, and the walk is as long as the verdicts were.
