# K16: a clock that pauses or drifts in a radio outage gives wrong timestamps

**Found by** a model that tested the core, from a caveat in `time.md`. After a pause of 20 s in an outage, all 30 later samples of that outage were `ok` and 20 s early.

**Cause.** A sample got link time whether or not a reply followed it. When a reply contradicted the clock, only the sample next to it was given up. Drift beyond 1 s and a forward jump below 600 s gave wrong timestamps in the same way.

**Fix.** The first sample without a reply writes a *clock mark* with the last verified offset. A contradiction, a long stall or a restart of the process moves the samples since the mark back to the local clock. The next verified offset then keeps, interpolates or abandons them (`devices/unverified_samples.py`, and the C host's file of that name).

**Rejected.**
- Storing every unanswered sample under the local clock. A power loss in an outage would lose the whole backlog, and each lost reply would use one of 1,984 run records.
- Giving up the outage whenever the error exceeds 1 s. At 20 ppm that loses every outage over 14 hours.
- Withholding unverified samples from the radio. The gateway already drops the packets of a clock that is behind.

**A gateway that pauses with the sensor** (`--mode machine`) still gave 114 wrong rows of 145. N21 has the gateway's part. A gateway can confirm samples until its next vote, so the mark starts at its last vote.

**Cost.** A pause that [the system clock does not locate](K16-step-of-link-time.md#clock-references) makes the outage's uncollected samples `lost`, those before it too, since nothing shows when it happened. A pause without an outage loses the samples since the gateway's last vote. Each run of lost replies costs two synced writes.

**Not detectable.** A pause below 200 ppm of the outage, and one in an outage in which the machine reboots or that began while the sensor was stopped. No second measurement of that clock exists, or none that differs from drift.

**Tests.** `tests/devices/test_unverified_samples.py` and `tests/firmware/test_posix_host.py`. The script `sensor_clock_in_outage.py` shows no wrong row with either sensor.

## Locating the pause

The first fix lost every sample of the outage. Those before the pause have the last reply's time and those after it the next one's, so only the pause's position is missing.

| Evidence | Assessment |
|---|---|
| A stall of the process | A pause stops the clock that would measure it. |
| A step of the system clock | It can come minutes later, so it only bounds the pause. That is [already used](K16-step-of-link-time.md#clock-references). |
| The mean of both times, for a pause under 2 s | Timestamps are whole seconds, so one side would be over 1 s off. |
| The hardware clock | It runs through a pause on some hypervisors. Not built: no machine at hand had one to test with. |
| **The instrument** | Tried, and [undone](#why-it-was-undone). It is outside the paused machine, and its lines of the pause arrive in a burst. |

**Attempt.** Both sensors compared the count of lines with the local clock, and the clock mark summed the bursts' gains. If that sum was what the clock had lost, within 0.5 s and 10%, only the samples from the first burst to the last were given up. After a burst the input was centred, or rounding the pause could stamp a line 1.4 s off.

**Wrong guess.** Centring does not keep every line within 1 s. With a pause of exactly 1.5 s and polls up to 0.2 s apart, a test had 1.13 s: half a second each for the rounding and the input, and the poll interval, which is 0.05 s in a real sensor. Samples from before link time have the same limit.

**Results** on real processes, one run each, with the pause in the middle of 40 s of outage, and lines at 20 and at 1 Hz. `lost` includes the pause itself.

| Pause | Sensor of 0.2.0 | Python and C |
|---|---|---|
| All clocks, 20.6 s | 20 wrong, 22 lost | 0 wrong, 24 to 26 lost |
| The monotonic clock, 3 s | 20 wrong, 4 lost | 0 wrong, 6 to 8 lost |
| All clocks and the instrument, 5 s | 19 or 20 wrong, 6 lost | 0 wrong, 46 lost |

## Why it was undone

A model that tested the attempt on real processes found three regressions, in both sensors:

| Case | Result |
|---|---|
| The instrument pauses too, and is a fixed-rate loop on the system clock, which is corrected 25 s later | It catches up at the correction, with exactly the pause's lines. The samples in between were `ok` and 10 s early. |
| A pause of 30 s, and 3 s of pauses that record no burst | The tolerance hid them. Samples were up to 2.9 s off. |
| One status line, 40 s after the pause | It extended the burst, so samples after the system clock's correction were `lost`. |

**Cause.** A burst shows when the instrument delivered its lines, not when the machine paused.

| Repair, assessed without building it | Obstacle |
|---|---|
| Ignore a burst at a step of the system clock | An instrument or a proxy can catch up at any time. The sensor then reads the same as if it had paused at that time. |
| A smaller tolerance | The gain is a count times an estimated period, so its error grows with the pause. It does not repair the first case. |
| Keep only a pause that is measured directly | None is. A system clock that ran through the pause reads the same as one that is corrected later. |

**Fix.** Neither sensor looks at bursts. The fixes of [N27](N27-slew-of-a-sensor-clock.md) and [N120](N120-pause-ends-the-sensor.md) stay.

**Still open.** The samples of an outage with a pause are `lost`, except those after a step corrected the system clock: `test_pause_of_all_clocks_in_an_outage_makes_no_sample_lost`. Untried: a hardware clock that runs through the pause.

**Tests.** `tests/devices/test_input_bursts.py` has the three cases.

## A line from the pause in the next sample

**Found by** rerunning those cases. With one line per 5 s, a Python sensor stamped one reading 3.7 s late.

**Cause.** The pause began between the end of a sample's input and its subscription. That reply showed the pause, so the next sample counted as verified. But a line of the pause had arrived in its input, and looked timely on the paused clock.

**Failed attempt.** Always giving up that sample lost a valid one at nearly every pause, and 12 tests failed.

**Fix.** Both sensors give it up only if its line arrived before that subscription, and the system clock was not corrected before its input began.

**Test.** `test_line_of_a_pause_just_before_a_subscription_gets_no_later_timestamp`.
