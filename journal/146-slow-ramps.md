# Slow ramps against healthy wander

## Problem
A ramp of 0.1 per hour must be reported before it reaches 1.5, with one false alarm in 1,000 sensor-days. A sensor of `operating` is a random walk that moves by 0.23 in those 15 hours, so the ramp is 6.45 standard deviations. By Rice's formula the false alarm rate needs a threshold of about 4.2, and 95% detection needs 1.65 more. That leaves a margin of 10% for everything that has to be learned.

By the same arithmetic a CUSUM and an exponential average barely meet the target with known parameters. A fixed window of the deadline's length has the most margin, so only that was built. It gets the lowest threshold; three other windows get higher ones.

## Daily cycles
Increments of 15-minute means are regressed on the group's principal components and on a slope within the window. A component counts only if most sensors share it, or if it existed before the window. Otherwise simultaneous ramps would be learned as a mode of the field.

Ramps in time, of 48, with 6 simultaneous ramps among 75 sensors. Each sensor has its own gain and lag for the cycle and its second harmonic:

| Amplitude | Onset | First version | With leverage and a second pass |
|---|---|---|---|
| 0.3 | 6 h | 37 | 46 |
| 0.3 | 24 h | 38 | 46 |
| 0.3 | 50 h | 43 | 45 |
| 5 | 6 h | 29 | 33 |
| 5 | 24 h | 40 | 38 |
| 5 | 50 h | 40 | 43 |

The second pass takes the factors from unsuspected sensors only, because ramps leak into them. Residuals are divided by what each sensor's leverage implies. The two were not measured separately.

What remains at amplitude 5 is a lack of information. Four free coefficients per sensor, fitted to a day or two, absorb much of any 15-hour ramp, and seven factors take another tenth of the signal of 75 sensors.

## A missed ramp became normal
Once the window had passed a missed ramp's onset, the ramp counted as that sensor's own wander. In a test it was still unreported at 2.2. A 48-hour window, whose past is still clean, reported it.

## A short history
End to end, with onsets on the second and third day, a threshold of 4.3 reported 493 of 558 ramps in time, with 53 false alarms. Runs of four days had hardly more false alarms than runs of three, so they came from the start: a weak daily cycle is below the noise edge in a short history. The threshold is now higher for the first two days, and 4.2 afterwards. With a more lenient confirmation by the reference, other seeds gave 504 of 558 and 20 false alarms.

The history is now a week, of which the older five days are thinned to one row in eight. On 15-minute means with seven factors, the mean score at the deadline is 5.19 with 40 hours of history, 5.44 with 65 hours and 5.65 with a week. Without daily cycles it is 6.2, and a single test at the deadline reported 292 of 300. The case of a week has not been measured end to end.

## Not built
Leaving out factors that are strong per row but small over 15 hours would recover about 3% of the score, by estimate. Taking the daily factors from all links of a dam would recover about 5%.
