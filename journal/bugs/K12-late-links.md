# K12: late links deliver everything

Known from [entry 261](../261-overload-with-standing-grants.md): 1,500 slow sensors are late, and hard radios miss properties of the scheduler. The question was whether they lose anything. Their speed is unchanged.

`experiments/late_links.py`, with the checks of [K11](K11-late-crossings.md), ran 1,500 sensors that sample once a minute, for an hour. The one run passed, with 90,000 readings and 1,500 alarms. Their median delay was 87 s, and the largest 285 s.

The 18 most expensive cases of `link_sweep --first-seed 701 --random 300 --max-sensors 300` ran again, and each delivered every reading correctly. They have no alarm rules. Only 5 had every property of the scheduler. The other 282 did not run.
