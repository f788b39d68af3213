# N241: a refused pending event stopped the retries of those set aside

**Found by** a model that tested the notification fixes. A receiver refused the events without a known sensor. After its operator added one, that sensor's HH alarm was not requested in 180 s.

**Cause.** The retries ran only once no event was pending, and the `cleared` of `notification_refused` stayed pending.

**Fix.** Each failed pass over a refused pending event is followed by one retry, and by more while those are accepted. A deferral is followed by none.

An event with the subject of a pending one still waits. The receiver may have that one without having confirmed it. It would drop the repeat, and keep the late event's outdated state.

**Cost.** One more request per pass. If it times out, the next pass begins 10 s later, unless a new critical event cancels it.

**Test.** `test_event_that_is_set_aside_is_retried_while_a_pending_event_is_refused` in `tests/monitoring/test_refusal_recovery.py`. It also fails without that exception.
