# N205: a new owner with a slow clock raised no `dead_link`

**Found by** a model that tested the core. With the gateway down and the new owner's clock 3600 s slow, there was no alarm after 160 s.

**Cause.** Without a tick, the owner compared the newest reading with its own system clock. A fast clock raised after `max_age` instead
of the timeout. It could also date a delivery into the future, which delayed `dead_link` once link time was known.

**Fix.** After 5 s without a tick, the owner moves its clock between the medians of the voters' clocks, and votes again every 20 s.
The newest reading plus the duration of the ownership is a lower bound, for when two voters disagree. Only comparisons with
timestamps use the corrected second. Replacing the clock for durations too was rejected: the correction would count as observed silence.

`no_data` is measured against the link's newest reading and `link_unavailable` in surveys, so neither had this cause.

**Cost.** One vote per 20 s for a link without a tick. With a voter down, it delays that step by 1 s.

**Tests.** `tests/alarms/test_owner_clock.py`.
