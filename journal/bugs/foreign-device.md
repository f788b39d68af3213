# A device with another key suspended the sensor at its address

## How it showed
`test_identity_processes` timed out twice in about 25 runs. I first blamed the machine's load, and 15 passing reruns seemed to agree.
That was wrong. Twelve parallel runs took 175 to 182 s nine times, and 216, 223 and 273 s: a fixed wait of 120 s after the restore, and a long tail.

## Cause
A device with the link's beacon key and an outdated sensor key asks forever to be identified, by claims and presence bytes, which have no tag.
Each request started 11 stream reports, during which the sensor got no block and no acknowledgement.
The next request usually came before the pause between two series was long enough for either.

## Options
The figures are the seconds until a stopped sensor's ten samples are acknowledged, in virtual time, with `max_age` 6 and no loss: the median and the worst of 100 to 170 seeds.

| Option | Both packets arrive | They collide |
|---|---|---|
| Before | 16, 124 | 17, 293 |
| A stream report with a wrong tag ends the series, and further requests are ignored for four block lengths | 15, 42 | 17, never |
| **The same, and the sensor's admission is repeated, which displaces that device** | 16, 32 | 17, 175 |

Two of 32 real runs still took 40 and 57 s too long, so there was a second cause. After a restore the sensor's rate is unknown, and its admission waits for a rate report.
A sensor gets one report per frame, and with blocks of 4 s the suspicion of a second device took every one. The two reports now take turns: with unknown rates, the median and the worst fell from 83 and 492 s to 21 and 42 s.
If the packets collide, that case still takes up to 420 s.

Without the admission, a device that had missed the first one collided with every answer of the sensor. The remaining tail is before the first admission.
I did not try to keep granting blocks during a stream report: after a real restart, they would all fail their tags.
A sensor that restarts during the four block lengths still reports that in its block's cell, with a tag.
