# N131: Probes took every turn of a webhook's working backend

**Found by** a model that tested the connectors. A regression since 0.2.0.

**Symptom.** With a receiver that answered 502 and 200 in turn, critical events took 29 and 55 s, and a false `notification_refused` was raised.

**Cause.** Probes and repetitions alternated strictly, in phase with the round-robin balancer.

**Fix.** The first probe of a series is followed by two attempts, and by one more each time that a probe fails after an accepted one. A fixed number would be in phase with some other number of backends.

**First attempt.** The attempts had no delay, and their number grew with every series. On reading, a rate limit would then have ended each series, and made the next one longer.

**Cost.** One more request and one more delay of up to 0.5 s before a refused event is set aside.

**Test.** `test_round_robin_balancer_with_one_working_backend_refuses_no_event` in `tests/monitoring/test_refusals.py`.
