# K11: late crossings are all delivered

Known from the fleet run: alerts collide, and limits arrive late after a cold start. The question was whether that loses anything. The speed is unchanged.

`experiments/late_links.py` runs `rokstad simulate` on one link with the default radio, and gives every sensor one sample beyond HH. It requires each sample in order and within the bound, and exactly one alarm per sensor, at its crossing's second. One run each; both passed.

| Case | Readings | Alarms | Alarm delay, median and largest |
|---|---|---|---|
| 450 sensors cross within 50 s | 540,000 | 450 | 120 and 275 s |
| 450 sensors cross in the first two minutes | 405,000 | 450 | 123 and 252 s |

The first case is far denser than the fleet's burst of about six crossings per link, whose largest delay was 47 s.
