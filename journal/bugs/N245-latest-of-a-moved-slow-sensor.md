# N245: `latest` of a moved slow sensor went back, and its new link showed no sample

**Found by** a model that verified the fix of N206. An hourly sensor had moved, and its new device had not sampled yet. With
`partial=true`, an outage of its former link gave a newer `no_reading`, and the older sample returned afterwards. That was a regression
of N206. Without a fault, `latest?link=NEW` gave `no_reading` while `latest?sensor=` gave the sample.

**Cause.** Without the former installation's report, the new one's newest second was shown.

**Fix.** While the sample can be on an unavailable link, the sensor has no reading. A query by link also surveys the former link,
but only for a slow sensor without a sample, until a day beyond its interval after the move, and within the selected and permitted dams.

**Cost.** In that period, the query by link needs the former link too: it fails without it, or lists it with `partial=true`.

**Tests.** `tests/delivery/test_latest_across_installations.py`.

**Regression.** A model that tested the fix moved a sensor, let it sample and reconfigured it. The query still needed the former link. Installations before one with a sample are now skipped (`test_former_link_is_not_surveyed_after_a_sample_on_the_new_one`).
