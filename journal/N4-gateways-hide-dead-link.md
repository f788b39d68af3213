# N4: Two gateways hid a dead radio

**Found by** a model that tested the core. No `dead_link` after 360 s.

**Cause.** Silent gateways take turns every 30 s, each turn begins an ownership, and each ownership waited `max_age` before it raised.

**Fix.** The checkpoint sums the time for which owners have seen the link overdue.

**Cost.** A commit every 10 s while a link is overdue, or has never delivered, until `dead_link` raises.

**Tests.** `test_link_is_dead_although_no_ownership_lasts_max_age`. `two_gateways_hide_dead_link.py` exits 0.
