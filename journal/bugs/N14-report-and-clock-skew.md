# N14: the report showed a closed alarm as active

**Found by.** A model that tested the dashboard.

**Symptom.** After a failover from an owner whose clock was 120 s ahead, a cleared and acknowledged alarm read "Still active".

**Cause.** The log is ordered by the wall clock of whichever node recorded each entry. Its pages, the CSV export, the CLI, the dashboard and emails share that order. The report also undid rule changes in it, and so could show a limit that was not in force.

**Rejected.** Ordering by sequence number: silent events share one, and a rollback reuses them. One monotonic clock per link: a clock that is years ahead would misdate all later events.

**Fix.** An event gets no earlier time than the previous one of its alarm, which corrects every reader. For logs that are already stored, the report prefers a closed state for an alarm that is not open. It orders a rule's changes by their old and new values.

**Cost.** An alarm's later events can carry the fast clock's time. Stored entries, and entries of different alarms or rules, are still listed by their recorded times.

**Tests.** `tests/alarms/test_event_order.py` and `tests/report/test_clock_skew.py`. `report_clock_skew.py` exits 0.
