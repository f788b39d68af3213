# F8: plan sized every dam for one period

**Found by** a model that tested input files. A dam whose storm came later got one link for three, with a p99 age of 426 s.

**Cause.** The busiest period was selected from the sum of all sensors. Links within one dam had the same fault.

**Fix.** Each dam has its own period. If a candidate passes, each link that is over 2% busier in another period is also simulated there, and keeps its worse figures.

The first test could not be planned at all: a sudden storm on a lossless radio delayed 1.4% to 2.2% of the period's readings, even with 93% headroom. `plan` rightly exits 1 there.

**Cost.** More simulations, and more links. A link is simulated alone in its own period, without other links' side information. Activity is still estimated from differences between readings, and other periods are not simulated.

**Tests.** `test_each_link_is_planned_for_its_own_busiest_period` in `tests/simulation/test_planning.py`. The script exits 0.

**Second case.** A model that tested the fix put a large storm that all sensors shared before a smaller, independent one. The plan had one link for three, and a p99 age of 562 s: differences ignore side information. A second estimate now counts only the residuals of a regression on the eight preceding sensors, per 64 readings, and each link is also simulated in that estimate's busiest period. The first estimate stays, because small links gain little from neighbours. This costs another pass over each link's readings per passing candidate, and at most one more period per link. Both remain estimates. `test_a_correlated_storm_does_not_hide_a_costlier_one` covers it.

A first version of that test let `plan` accept 10% late readings. It then gave two links with a p99 age of 64 s, which reached 86 s in the whole recording. The cause of that difference is not known. With the real limit of 1%, no link is late.
