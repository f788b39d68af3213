# N206: `latest` dropped a slow sensor's sample when its device changed

**Found by** a model that tested the core. After `replace-sensors`, `move-sensors` or `reconfigure-sensors`, `latest` of an hourly
sensor was `no_reading` until the new device's first sample.

**Cause.** `latest` took the last installation with any report, and an installation without a sample reports its newest second.

**Fix.** While a slow installation has no sample, `latest` keeps that of an earlier one with the same unit, for the usual day beyond
the interval. The error bound and the valid range are those of the sample's installation, and `is_stale` follows the present interval.

**Tests.** `tests/delivery/test_latest_across_installations.py`.
