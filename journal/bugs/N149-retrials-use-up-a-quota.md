# N149: retrials of refused events use up a webhook's request quota

**Found by** a model that tested webhook retries. Sixteen refused warnings caused 34 to 51 requests a minute, against 2 to 3 before they were retried together. With a quota of 100 requests in 10 minutes, a critical alarm had not arrived after 100 s. A repaired webhook also got one event early more often: on 9 of 38 channels, against none.

**Cause.** `_select_retrials` repeats up to 32 events every 15 to 30 s, however often they have failed. That fixed a wait of 470 s behind ten refused events, which needed no quota, so we kept it.

**Fix.** Each failed event has its own backoff (`TrialSchedule`), up to 45 s times the number of failed events, so the long-run request rate does not depend on that number. The newest of the most urgent events keeps a short interval, which preserves the fix of N101. An event that is not critical, and is refused with the first event's status, gets one prompt retrial and then the longest backoff.

**Measured** with the finder's script: 4 to 6 requests a minute, and the critical alarm took under 1 s, in two runs. None of 26 repaired webhooks got an event early, against 5 before the fix.

**Rejected, by calculation.** Doubling for all: 16 warnings would still use 100 requests within five minutes. One retrial per pass: a critical event among refused critical ones would wait for each of them again.

**Cost.** An event that is not the newest of the most urgent waits longer after a transient failure: about as long again as the failure lasted, or the longest backoff if it has low priority. Any accepted later event ends that wait. Retries without end can still exhaust a small enough quota.

**Tests.** `test_retrials_of_refused_events_back_off` replaces the xfail, which also counted the first event's retries, every 0.02 s in that test, and so could not pass. A model that checked it found that it has no quota, delivers no critical event, and passes if critical events get the low priority. `test_retrials_of_refused_events_leave_a_request_quota_for_a_critical_event` in `test_refusal_recovery.py` has both. It fails before this fix, and with that priority.

This fix caused N242.
