# Slow ramps against healthy wander

## Problem
A ramp of 0.1 per hour must be reported before it reaches 1.5, with one false alarm in 1,000 sensor-days. A sensor of `operating` is a random walk that moves by 0.23 in those 15 hours, so the ramp is 6.45 standard deviations. By Rice's formula the false alarm rate needs a threshold of about 4.2, and 95% detection needs 1.65 more. That leaves a margin of 10% for everything that has to be learned.

By the same arithmetic a CUSUM and an exponential average barely meet the target with known parameters. A fixed window of the deadline's length has the most margin, so only that was built. It gets a threshold of 4.3; three other windows get higher ones.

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

## Options not built
Seven days of history would recover about 3% of the statistic by estimate, at nearly twice the cost. Leaving out factors that are strong per row but small over 15 hours would recover about as much.
