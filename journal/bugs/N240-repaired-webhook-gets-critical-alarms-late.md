# N240: a repaired webhook got new critical alarms late

**Found by** a model that tested the notification fixes. A regression of N101's fix. After 120 s of status 504 for a flapping alarm, its next HH crossings arrived after 75, 44 and 14 s, against 0.2 s before that fix.

**Cause.** `_skip_recurring_timeouts` set them aside without a request, behind the old events. An accepted retry did not end that expectation either.

**Fix.** Before a critical event is set aside untried, the first pending event gets one request of at most 2 s. That is the request that the order requires anyway. If it fails, the events that were pending get no further one, so a backlog costs 2 s once. An accepted retry now also ends the expectation for the events like it.

**Rejected, by reading.** Ending the expectation alone: the first crossing after a repair precedes any accepted retry. Retrying the untried event first: after a failover, an older event could then follow it without its copy. Removing the filter: N101's first attempt measured 45 to over 75 s.

**Measured** with the finder's script: 0.1 to 0.7 s, in two runs.

**Cost.** Behind a flapping critical alarm whose requests time out, other critical alarms took 2 to 50 s in two runs, and four of ten took over 30 s. Before this fix they took 8 to 45 s, and one of ten did. Before N101's fix they took 85 s, growing beyond 238 s. The request explains only 2 s of that. Our unconfirmed guess is that the shifted timing more often leaves the flapping event last, where it gets the ordinary four attempts. Until a retry is accepted, an event can still be set aside if it is not critical, or if the repaired receiver takes over 2 s.

**Tests.** `test_repaired_webhook_gets_a_new_alarm_before_the_events_that_timed_out` and `test_critical_events_that_time_out_cost_one_short_request` in `tests/monitoring/test_refusal_recovery.py`.
