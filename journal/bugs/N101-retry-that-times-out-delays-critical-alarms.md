# N101: The retry of an event that times out delayed critical alarms

**Found by** a model that tested the notification fixes. A regression of N54's fix.

**Symptom.** A receiver did not answer for one sensor. Later HH alarms took up to 19 s.

**Cause.** The retry ran in the task that sends new events. By reading, the retries of four links could also hold all of a channel's connections.

**Fix.** A critical event cancels the retry. The event stays owed, and its next retry restates its alarm's newest event. Retries use at most two of a channel's four connections.

**First attempt.** The first later alarm still took 17 s. It waited for the three attempts that precede setting the event aside, so a critical event now cancels those too, after 2 s.

**Rejected.** A task of its own: a late event could then be confirmed after a later one that its request does not restate. Cancelling for every new event: a steady flow would starve the retries of a slow receiver.

**Cost.** A warning can still wait for one retry, up to 10 s, and longer if other links' retries time out too.

**Test.** `test_critical_alarm_cancels_the_retry_of_a_refused_event` in `tests/monitoring/test_refusals.py`.

## A critical event that failed its trial waited for each refused one

**Found by** a model that tested these fixes. A regression: 470 s behind ten refused events, after a failure of 15 s.

**Cause.** One failed event was tried again every 30 s, in index order. By reading, each new refused event also postponed that retrial.

**Fix.** A retrial covers up to 32 events, the most urgent first, and new events do not postpone it. Its second event is the least tried one. After 5 s it ends, but not before that second event. The interval is 15 s: with 30 s, every second retry had no retrial, and the event took 56 s.

**Rejected.** One event by urgency: the refused events can be critical too. All events: new ones would wait for every timeout.

**Cost.** Up to 32 requests per retrial instead of one, and two that time out instead of one.

**Tests.** `test_critical_event_that_fails_its_trial_is_in_the_next_retrial` and `test_new_refused_events_do_not_postpone_a_retrial`.

## Events that time out

**Symptom.** Each delayed a later critical event, without bound if its alarm flapped (55 to 198 s, measured by that model).

**Cause.** Every event got a trial of 10 s, and another before it was set aside, while the alarm had one every 6 s. Also, a critical event that was committed during a pass did not end the retry delay after it.

**Fix.** After a timeout, the events with the same subject, severity and type count as failed without a request (`TimeoutFilter`). They are retried like any other. The delay now ends for every critical event that the pass has not read.

**First attempt.** That filter lasted only until the next accepted event, so each of those still cost several timeouts. The finder's script showed 45, 74 and over 75 s. The filter now lasts while two such events are set aside. Further ones are left out of batches, and set aside at once if another event waits.

**Second attempt.** A run with kills and status 504 then left one alarm outdated. At a repair, an event was accepted early and stayed pending. It was then set aside, and its alarm's older refused events followed without its copy. The early acceptance is now recorded in those at once (`test_early_event_of_an_alarm_with_refused_events_leaves_the_true_state`).

**Measured** with that script: 8 to 17 s, against 54 s growing beyond 150 s.

**Cost.** If the receiver would have accepted such an event, it arrives late, followed by the copy of its alarm's newest event.

**Tests.** `test_flapping_alarm_whose_requests_time_out_is_tried_once_per_event_type` and `test_critical_event_that_is_committed_during_a_pass_ends_the_retry_delay`.

**One timeout per distinct event remains.** Let A and B precede the critical event C, and let A time out. One receiver accepts B after 9 s, and another never answers it. Their replies are equal until B has been outstanding for 9 s. The first must confirm B before it gets C, so the second cannot get C sooner. By induction each such event costs a timeout. It costs four if the first event fails otherwise, since one timeout can be chance (216 s for five events). We keep the order, which is a promise, over the 5 s, which are a target. The xfail is `test_critical_event_does_not_wait_for_each_event_that_times_out`.
