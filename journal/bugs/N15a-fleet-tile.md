# N15a: "0 of 0 open" alarms for an unreachable link

**Found by.** A model that tested the dashboard.

**Cause.** The tile and the tab's title ignored `unavailable_links`. The count of drifting sensors did too.

**Fix.** The tiles show a dash or "At least N", and the title a `?`.

**Cost.** None.

**Test.** `test_alarm_count_is_unknown_while_a_link_is_unavailable` in `tests/monitoring`. `page_cases.py --case fleet-tile` exits 0.
