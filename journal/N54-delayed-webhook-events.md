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

**Open.** Each refused event delays the later ones again, and its test is a strict xfail. The status cannot distinguish a content refusal from a short fault; a fix needs repetitions that run alongside later events. A rate limit that outlasts five attempts shrinks the batch again.
