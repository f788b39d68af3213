# Critical readings and slow sensors

## Critical readings
A reading beyond LL or HH must not wait for its block.

| Option | Result |
|---|---|
| A reserved slot per sensor | Not built: 300 slots every few seconds exceed the budget |
| One contention slot a second | Prompt for one sensor. It saturates at about 0.6 crossings a second, and an earthquake has hundreds |
| That, and the alert replaces the sensor's block in its own slot for 6 s | Kept. About five sensors a second have such a slot, and those never collide |

Nothing acknowledges an alert, so its repetition trades losses against collisions. p99 delay of 600 spikes; the two rows have different seeds:

| Probability at age a | `lossy` | Spikes at random times on `operating` |
|---|---|---|
| 1/a | 49 s | 33 s |
| 1/a, and at least 1/3 (kept) | 8 s | 56 s |

We calculated that the floor would also separate two contenders more often. The runs do not show that: over 1% of the random spikes wait for their block under both rules. Untried: acknowledging alerts in the beacon.

Limits first shared the setups' token bucket, so a cold start's backlog left sensors without limits for minutes. They now precede the backlog.

## Slow sensors
A sensor that samples every few minutes has mostly empty blocks. Its body is a list of offsets and values, and an empty block only proves that there was no sample.

About 1,000 such sensors are on time on the ideal radio, and 420 on `hardware`. The targets of 1,500 and 600 were missed, with p99 ages of 169 and 144 s: each block still needs a tag and, after a loss, a grant.

Letting tight periodic slots drain the cold start's backlog was tried for 1,500 sensors, and reverted.
