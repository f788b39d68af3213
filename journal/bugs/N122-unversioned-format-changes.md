# N122: two fixes changed wire formats without a new version

**Found by** a model that checked the fixes against the rule for formats. K4 appended the origin to a radio report. K16 and N21 added clock references to a time reply, and the time report.

**Rejected.** A new version in every packet would disconnect the sensors and forwarders of 0.2.0.

**Fix.** Only what is new has the new version. A report with an origin has radio format 4 in its tag. A time report and a reply with references have datagram version 3, which goes only to a peer that has shown that it reads it.

**Results** on real processes, one run each, with the Python and C sensors of today and of 0.2.0:

| Nodes | Gateway | Result |
|---|---|---|
| Today's | Today's | All four are collected. |
| Today's | 0.2.0 | It cannot connect, as the upgrade page says, since the transport is version 4. After its upgrade, all four delivered their backlog. |
| 0.2.0 | 0.2.0 | All four are collected, although the procedure upgrades the nodes first. |

**Tests.** `test_only_the_additions_to_version_2_have_version_3` and `test_copy_reports_its_origin_if_that_fits`.
