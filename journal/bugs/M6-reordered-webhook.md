# Refusals reorder a webhook's events

- **Found by** a model that tested connectors. After two 403 answers, an active alarm's last event at the receiver was `cleared`.
- **Cause.** A later event served to test whether the receiver worked, and the refused ones were then posted again. Also, an event that always failed with a status outside the list, such as 500, blocked its link for good.
- **Fix.** A request without events makes that test. A later event is tried only if the first keeps failing between accepted probes, and nothing is posted after a later event was accepted. That holds for every status but 429 and 503.
- **Rejected.** Setting an event aside after the probe alone: a receiver whose database is down accepts empty requests and fails all others.
- **Cost.** A failing receiver sees probes, which read as test notifications.
- **Regression.** The first fix set aside every earlier event as soon as a later one was accepted. We took the window for an instant, but it lasts as long as trying all pending events. A model that tested it lost 26 of 40 critical alarms when its receiver's database came back, and 13 of 40 by email. The earlier events are now tried again first. In that case one event arrives early and is repeated in its place, which a receiver that drops repeats sees as a change of order.
- **Test.** `tests/monitoring/test_refusals.py`. The finder's script passes.
- **Second regression.** Each earlier event got one more attempt, so another model lost 2 of 40 to a single status 500. Giving each the full series of repetitions was wrong too: a third model saw 60 refused warnings delay a critical alarm by 160 s. The first event now gets the series, and the others only once one has succeeded.

## The early request cannot be avoided
Let A precede B. Receiver F refuses A for good, and accepts B.

1. A refused event blocks no later one, so F accepts a first request with B, number n. That request lacks A.
2. Let receiver R answer as F does before request n, and accept everything from then on. R has refused every request with A or B, so it is a receiver that was broken and is repaired.
3. The sender has the same replies from both, so it sends R the same request n.
4. R accepts B before A. A is then late or lost.

This holds for any probes and delays, and for a randomized sender with the probability of its likeliest n. Only a receiver that can be asked about an event without accepting it would help.

| Option | Objection |
|---|---|
| Probe with a repeat of the last confirmed event | A new filter can refuse that one too, and then blocks the link for good. A time limit only moves the window. |
| Try a copy of B as a `reminder` first | A receiver whose schema lacks some event types refuses the copy, with the same result. |
| Try a copy of B under another id | A receiver would act on it twice. |
| Send a test email first | A filter that rejects it would block every later email. |

These were rejected by argument, and not built. `test_webhook_that_is_repaired_while_later_events_are_tried_gets_none_early` is expected to fail.

## Its harm can
If the early event was an alarm's `cleared`, a receiver that drops repeated ids got `raised` last. The repeat now has a new id whenever an earlier event of that alarm was overtaken (`test_event_that_arrives_early_at_a_repair_leaves_the_true_state`).

That id first named the overtaken event. If this was then set aside, the copy that followed it had the same id. A run of 400 random receivers showed it once (`test_early_event_is_restated_again_after_an_event_that_was_set_aside`).
