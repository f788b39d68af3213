# N149: retrials of refused events use up a webhook's request quota

**Found by** a model that tested webhook retries. Sixteen refused warnings caused 34 to 51 requests a minute, against 2 to 3 before they were retried together. With a quota of 100 requests in 10 minutes, a critical alarm had not arrived after 100 s. A repaired webhook also got one event early more often: on 9 of 38 channels, against none.

**Cause.** `_select_retrials` repeats up to 32 events every 15 to 30 s, however often they have failed. That fixed a wait of 470 s behind ten refused events, which needed no quota, so we kept it.

**Open.** We have not tried a fix. One to try: double each event's interval, except for critical ones. `test_retrials_of_refused_warnings_leave_a_request_quota_for_a_critical_event` is expected to fail.
