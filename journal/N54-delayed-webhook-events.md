# N54: Refusals and rate limits delayed a critical alarm by minutes

**Found by** a model that tested alarms.

| Symptom | Cause | Fix |
|---|---|---|
| 20 refused events among 40 delayed it by 106 s. | Each refused event after an accepted one got two series of delayed repetitions. | A status for which an event was set aside is repeated once, without a delay. |
| A receiver that answers 429 got one event per request. | Every failure halved the batch. | A deferral does not. |

**Cost.** After a first event is set aside, two refusals before and one after an accepted later event set another aside. A receiver that answers 503 to a large body is no longer sent a smaller one.

**Not changed.** Other failures, such as status 500, keep their series for each event, because receivers also return them at random.

**Tests.** `test_known_refusal_is_not_repeated_with_delays_for_each_event` and `test_rate_limit_does_not_split_a_request`.
