# N100: A refused event blocked a webhook with a request limit without end

**Found by** a model that tested the notification fixes. A regression of N54's fix; a burst of 1 or 2 requests blocked 0.2.0 too.

**Symptom.** With 2 requests per second, a burst of 4 and status 422 for one sensor, an HH alarm had not arrived after 180 s.

**Cause.** Setting an event aside needed five consecutive requests. Any unexpected error discarded the progress, and the next attempt met the limit at the same request. N131 had the same cause.

**Fix.** No step depends on consecutive requests. A deferral or an unrelated error repeats only its own request, with delays. The counts of repetitions and trials survive a failed probe. The retrier also keeps its position in a round.

**Found by reading, and fixed.** A later event that always failed with another status than the first blocked the link. A later event that failed once, with the same status, was not tried again until a new event arrived.

**Rejected.** Repeating a deferred request without a limit: a receiver that answers 503 to probes would block the link, and after an outage a later event would be the first to arrive. So the attempt ends after three retries, and that limit grows each time until it outlasts the rate limit.

**Cost.** Repetitions need no longer be consecutive, so a receiver that returns a refusal status at random gets an event out of order somewhat more often. That was not measured.

**Tests.** In `tests/monitoring/test_refusals.py`: `test_refused_event_blocks_no_webhook_with_a_request_limit`, `test_events_that_fail_with_different_statuses_block_no_later_one` and `test_later_event_that_fails_once_is_tried_again`.
