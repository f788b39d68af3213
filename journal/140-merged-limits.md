# Limits that fail safe

## Problem
Four ways in which release 0.1.0 let a dangerous value look normal:

- A sensor rule with only H hid the HH of its kind, and cancelled an active critical alarm.
- A steady sample of 12.03 was delivered as 11.988, and never reached a limit of 12.
- Limits of 0.03 and 0.04 were accepted on a step of 0.1, and the default hysteresis of 0.2 could not clear them.
- A changed limit cancelled the alarm until the next sample, which for a slow sensor is 15 minutes.

## Inheritance
Each limit now has its own origin, and `off` is a value. The hysteresis and the persistence time travel with the limit. Inheriting them separately was rejected: a persistence time meant to calm one sensor's H would silently delay the HH of its kind.

| Conversion of stored rules | Objection |
|---|---|
| None | Sensors gain limits that somebody may have removed on purpose, some of them out of order. |
| Every omitted limit becomes `off` | Every old rule would hide any broader limit added later, which is the original fault. |
| **`off` only where a broader limit exists for one of its sensors** | Needs the inventory, so it is done on reading and stored by the next edit. |

A change is refused only for faults that it introduces. Otherwise one stored rule of 0.03 and 0.04 would block every other edit.

## Comparison

| Option | Objection |
|---|---|
| Raise at `limit - error_bound` | Correct, but a sensor that compares integers needs a second derivation of the same threshold. |
| **Raise at the limit's own quantized value** | Quantization is monotonic, so this is the least sensitive threshold that misses nothing. |

A difference of two readings has no such exact image, so a rate of change raises two bounds early. The default hysteresis is four bounds, which is the old 0.2. We first capped it at half the normal range; with limits four bounds apart, the one delivered value between them can then fail to clear. It is a quarter.

## The newest value
Keeping each sensor's newest value in the checkpoint would cost time for every block, and would serve neither a rate of change nor a checkpoint of 0.1.0. It is read from the store when a threshold is new. If that read fails, an active alarm stays active. The same object answers the preview of which alarms end, so the two cannot disagree.

## Cost
Validation runs within the edit of the configuration, on groups of sensors that the rules cannot tell apart. For 60,000 sensors it took 0.07 s of CPU for a rule of a kind, 0.17 s for one of 2,000 rules, and 0.6 s for an import of 1,990 (one run each, on a loaded machine). `benchmarks/alarm_evaluation.py` gave 6.8 to 7.4 µs per block with the default rules against 7.6 to 8.3 before, and 9.3 to 12.2 against 10.8 to 11.8 with four limits, although every block is now checked for invalid values.
