# Late links deliver everything

Known from the fleet run (K11: alerts collide, and limits arrive late after a cold start) and from [entry 261](261-overload-with-standing-grants.md) (K12: 1,500 slow sensors are late, and hard radios miss properties of the scheduler). The question was whether they lose anything. Their speed is unchanged.

`experiments/late_links.py` runs `rokstad simulate` on one link with the default radio, and gives every sensor one sample beyond HH. It requires each sample in order and within the bound, and exactly one alarm per sensor, at its crossing's second. One run each; all passed.

| Case | Readings | Alarms | Alarm delay, median and largest |
|---|---|---|---|
| 450 sensors cross within 50 s | 540,000 | 450 | 120 and 275 s |
| 450 sensors cross in the first two minutes | 405,000 | 450 | 123 and 252 s |
| 1,500 sensors that sample once a minute, for an hour | 90,000 | 1,500 | 87 and 285 s |

The first case is far denser than the fleet's burst of about six crossings per link, whose largest delay was 47 s.

The 18 most expensive cases of `link_sweep --first-seed 701 --random 300 --max-sensors 300` ran again, and each delivered every reading correctly. They have no alarm rules. Only 5 had every property of the scheduler. The other 282 did not run.
