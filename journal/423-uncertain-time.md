# Bounding the time of a sample

## Problem
At `5d861fb` a sensor compared two offsets of link time and inferred what had happened between them: drift, a pause, a jump, or a step of link time. That took clock references from four machines, a slew mark, a table of stalls and a record of 12 fields. Where the inference had no answer, an outage was `lost`. Where it had the wrong one, readings were misdated as `ok`. Seven known issues and 16 expected failures were its ambiguous cases ([305](305-design-review.md), section B).

## Decision
Nothing is inferred. Each sample gets an interval that contains its true time, and the stream that stamps it carries the class of that interval ([310](310-stored-block-key.md)).

- **One provisional timeline.** Samples without an anchor are numbered by the predicted link time. A reboot continues at the flash's end, so the timeline is a lower bound, and the flash needs one local clock, whatever the number of boots.
- **Spans.** At the next anchor, the unverified samples form at most four spans: those with only the earlier anchor, those between, those with only the later one, and those since it. `stamps.py` gives each an interval.
- **The raw oscillator** replaces the monotonic clock without its slews. The measured drift replaces what the time daemon corrected.
- **Silence.** A sensor transmits nothing while a sample is unverified. Otherwise a collected second could be stamped again, which the collector would see as a fork.
- **The gateway checks before it replies,** not before it passes packets on. The old order needed the sensor to retract samples back to the last vote, which streams forbid.

## Options
| Option | Why not |
|---|---|
| Interpolate linearly between anchors, as 305 proposed | It is right for drift and wrong for a pause, so the bound must cover the whole difference anyway. It also costs a run record for each second of drift. |
| Store every unverified sample under the local clock | Two run records per lost reply. At 5% loss that fills the run journal in six hours, and a backlog behind it is lost. So they are stored as link time, and cut off only if the prediction fails. |
| Hold them in RAM for a few seconds | A power cut loses them, and a flapping link still fills the journal. |
| Bridge reboots with the system clock | Exact with a battery clock. But a clock that is wrong in one boot and right in the next passes both anchors, and one wrong system clock must not misdate. It now supplies only the phase, and evidence of a pause. |
| Add the drift's uncertainty also to a confirmed prediction | Rigorous against a pause that cancels drift. But a new sensor's outage would be `uncertain` after 80 minutes, although both anchors agree. |
| Keep the input window of −0.9 to +0.1 s | It leaves 0.1 s for the clock. It is now −0.6 to +0.4 s, and the lines' real offsets enter the interval. |

## Wrong guesses
- **A jump fits the longest gap.** The first rule placed it there if no other gap could hold all of it. With two jumps in one outage, 53 of 400 seeds then had exact readings that were up to 142 s off. The other gaps now enter the interval. Two jumps still drop samples: only one gap can be compressed.
- **Every jump leaves a gap.** One of 1.03 s skips no sample, and was placed in a later stall: 2 of 700 seeds. Only a gain of over 2 s is placed now.
- **A contradiction needs no record until it is confirmed.** A power cut in those 2 s left the paused samples with one anchor, as exact. Interrupting each write of the stamping showed it.
- **The saved system offset is current.** After a step of the system clock and a restart within a minute, the next reboot made an outage `uncertain` by a day: 8 of 150 ordinary seeds.
- **A line belongs to a sample if it may have arrived in time.** A pause between the reply and the read then gave a later line an early timestamp. It must have arrived for certain.
- **A check of 50 ms ago covers a subscription.** It does for a sensor, but not for a forwarder, and it saved one query per second.

## Measurements
`tests/support/timeline.py` runs seeded days against true time, with drifts of ±50 ppm, round trips of up to 0.3 s, and probes or piped lines.

| 1,000 seeds of | Exact | Uncertain | Dropped | Seeds with a sample outside its bound |
|---|---|---|---|---|
| Lost replies, stalls, restarts, wrong system clocks and single power cuts | 990,475 | 0 | 0 | 0 |
| Pauses, one jump, several power cuts or an uncertain link time, in each outage | 1,881,226 | 563,809 | 1,438 | 0 |
| The same with several jumps | 1,848,704 | 569,957 | 26,217 | 1 |

In the second row, a sample is dropped where two spans meet in one second. The seed in the third had a jump after an earlier one had made the anchor look too old, which leaves one anchor. An outage of 72 hours at 40 ppm, whose rate then changes by 3 ppm, is exact.

The mechanism is no shorter than the inference. With the gateway's part ([424](424-link-time-without-a-majority.md)) it has 1,782 lines of Python against 1,685, but those now include the measured drift, the gateway's state file and its start without a reference. Its page has 1,000 words against 1,650. The C sensor has 4,733 lines against 4,727, with streams and envelopes added, and needs 4,016 bytes of RAM.

## Left
- The 2 ppm that an oscillator may wander is assumed, not measured. The change between two baselines could be added to it.
- A released flash's unverified samples that are already stored as link time stay `ok`, as they did after a reboot. Its unstamped ones get an unknown error, also in the same boot.
- The timeline drops no sample for an uncertain link time that is behind it: it waits. But samples that were stamped ahead, under a wrong link time, still make the sensor exit.
