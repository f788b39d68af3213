# N54: Refusals and rate limits delayed a critical alarm by minutes

**Found by** a model that tested alarms.

| Symptom | Cause | Fix |
|---|---|---|
| 20 refused events among 40 delayed it by 106 s. | Each refused event after an accepted one got two series of delayed repetitions. | A status for which an event was set aside is repeated once, without a delay. |
| A receiver that answers 429 got one event per request. | Every failure halved the batch. | A deferral does not. |

**Cost.** After a first event is set aside, two refusals before and one after an accepted later event set another aside. A receiver that answers 503 to a large body is no longer sent a smaller one.

**Not changed.** Other failures, such as status 500, keep their series for each event, because receivers also return them at random.

**Tests.** `test_known_refusal_is_not_repeated_with_delays_for_each_event` and `test_rate_limit_does_not_split_a_request`.

## Regressions of that fix

Found by a model that tested the alarm fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A receiver with a quota of 50 events got none of 81 in 100 s. | A deferred batch was never split. | From the fifth deferral since a success, each halves the batch. This also removes the cost for status 503. | `test_batch_above_an_event_quota_is_split` |
| After one content refusal, a 2 s receiver fault lost two critical events. | All attempts of an event fell within 0.2 s. | The shorter repetition is reverted. | `test_transient_refusal_after_a_content_refusal_loses_no_event` |

**Left at that point.** Each refused event delayed the later ones again. The status cannot distinguish a content refusal from a short fault; a fix needs repetitions that run alongside later events. A rate limit that outlasts five attempts shrinks the batch again.

## Retries alongside later events

**Cause.** Setting an event aside was final, so each needed its own delayed repetitions first.

**Fix.** An event that is set aside goes into the checkpoint, and is retried without end between the later ones. The delayed repetitions then protect only the order, and run once until the channel has caught up. A late event is followed by a copy of its alarm's newest confirmed one, under a new id. After the fifth deferral, each attempt posts the whole batch first and a part only after that, so a request limit admits the whole one.

**Email** had no delay per event. But a critical alarm waited up to 30 s for the retry of a rejected email, as for a webhook; it now ends that wait.

**Measured** with the finder's script: the critical alarm took 0.4 s with status 422. With status 500 it took 36 s, for the one series of 12 repetitions.

**Rejected.** Dropping a refused event once a later one of its alarm is accepted: a comment would replace a raise. Repeating the later one under its own id: deduplication drops it. A probe to tell a request limit from an event quota: it takes the limit's only request.

**Wrong guess.** One more attempt of the first event was to show a repair. `test_transient_failure_after_such_a_repair_loses_no_event` failed, so it gets three unless an earlier event is still refused.

**Cost.** A refused event arrives late instead of never. A permanent filter gets one or two requests per link every 30 s, and the checkpoint holds up to 500 events per channel.

**Tests.** In `tests/monitoring/test_refusals.py`: `test_known_refusal_is_not_repeated_with_delays_for_each_event`, `test_refused_event_arrives_after_a_failover_and_leaves_the_true_state`, `test_long_rate_limit_does_not_split_a_request` and `test_critical_alarm_does_not_wait_for_the_retry_of_a_rejected_email`.
