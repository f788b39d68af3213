# Refusals reorder a webhook's events

- **Found by** a model that tested connectors. After two 403 answers, an active alarm's last event at the receiver was `cleared`.
- **Cause.** A later event served to test whether the receiver worked, and the refused ones were then posted again. Also, an event that always failed with a status outside the list, such as 500, blocked its link for good.
- **Fix.** A request without events makes that test. A later event is tried only if the first keeps failing between accepted probes, and nothing is posted after a later event was accepted. That holds for every status but 429 and 503.
- **Rejected.** Setting an event aside after the probe alone: a receiver whose database is down accepts empty requests and fails all others.
- **Cost.** A failing receiver sees probes, which read as test notifications.
- **Regression.** The first fix set aside every earlier event as soon as a later one was accepted. We took the window for an instant, but it lasts as long as trying all pending events. A model that tested it lost 26 of 40 critical alarms when its receiver's database came back, and 13 of 40 by email. The earlier events are now tried again first. In that case one event arrives early and is repeated in its place, which a receiver that drops repeats sees as a change of order.
- **Test.** `tests/monitoring/test_refusals.py`. The finder's script passes.
- **Second regression.** Each earlier event got one more attempt, so another model lost 2 of 40 to a single status 500. Giving each the full series of repetitions was wrong too: a third model saw 60 refused warnings delay a critical alarm by 160 s. The first event now gets the series, and the others only once one has succeeded.
