# N237: a slow backward slew in a long downtime counts as a pause

**Found by** a model that tested [N148](N148-pause-after-a-start-in-an-outage.md)'s fix, from the code. A sensor's oscillator is 50 ppm slow, and a time daemon slews its clock back by 4.8 s in a downtime of 20,000 s. If it then starts in a radio outage, the samples of that outage are `lost`. With 3.8 s or 6 s they are `ok`.

**Cause.** A mean rate within 200 ppm of the raw oscillator's is not subtracted as a slew. Against link time it is 240 ppm, which is too fast for drift. With such an oscillator, this takes a downtime of over 8,000 s plus four times the outage, and a mean rate of 200 to 250 ppm.

**Open.** A pause of 4.8 s after the start gives the same offset. Allowing 400 ppm for the downtime would misdate the samples before such a pause, and a wrong timestamp is worse than `lost`. That was not implemented.

**Test.** `test_backward_slew_in_a_long_downtime_makes_no_sample_lost`, an expected failure at 240 ppm.
