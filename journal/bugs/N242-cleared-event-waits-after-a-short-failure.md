# N242: a critical alarm's `cleared` waited for minutes after a short failure

**Found by** a model that tested the notification fixes. A regression of N149's fix. A receiver refused 20 warnings always, and every event for 70 s. A `cleared` of that time had not arrived after 420 s, against 90 s before that fix.

**Cause.** Its urgency is "advisory", so it had the low priority, and a backoff of 45 s times the number of failed events.

**Fix.** No event of a critical alarm has the low priority. The newest pending event of any urgency has no growing backoff.

**Cost.** Up to one more request per pass, and more at first if events of critical alarms are refused.

**Open.** An event of another alarm still has the long backoff if it fails twice with the first event's status, and a later event is refused too. Its replies equal those of the events that are always refused. Retrying it sooner means retrying all of those sooner, which was the behaviour before N149's fix and used up a quota that a critical alarm needed. Any accepted later event ends the wait.

**Test.** `test_cleared_event_among_refused_ones_arrives_soon_after_a_short_failure` in `tests/monitoring/test_refusal_recovery.py`. Its last case is the xfail.
