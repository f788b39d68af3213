# N4: Two gateways hid a dead radio

**Found by** a model that tested the core. No `dead_link` after 360 s.

**Cause.** Silent gateways take turns every 30 s, each turn begins an ownership, and each ownership waited `max_age` before it raised.

**Fix.** The checkpoint sums the time for which owners have seen the link overdue.

**Cost.** A commit every 10 s while a link is overdue, or has never delivered, until `dead_link` raises.

**Tests.** `test_link_is_dead_although_no_ownership_lasts_max_age`. `two_gateways_hide_dead_link.py` exits 0.

## The alarm came late

With two gateways, `dead_link` came 199 to 252 s after the link died.

**Cause.** The sum began at the timeout, so any recent change of ownership added up to `max_age`.

**Fix.** It begins twice `max_age` before the timeout, but not before `max_age` of silence.

**Cost.** The commits every 10 s begin after 60 s of silence, with the defaults.

**Test.** `test_changes_of_ownership_do_not_delay_dead_link`.

## On a link that has never delivered

**Cause.** Each change of ownership forgot the silence since the last commit, up to 10 s.

**Fix.** The checkpoint has the second of its last check. A new owner adds the time since then, but at most 20 s, so that a stopped cluster does not count.

**Test.** `test_changes_of_ownership_do_not_delay_dead_link_before_any_reading`.
