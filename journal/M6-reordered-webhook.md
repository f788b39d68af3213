# Refusals reorder a webhook's events

- **Found by** a model that tested connectors. After two 403 answers, an active alarm's last event at the receiver was `cleared`.
- **Cause.** A later event served to test whether the receiver worked, and the refused ones were then posted again. Also, an event that always failed with a status outside the list, such as 500, blocked its link for good.
- **Fix.** A request without events makes that test. A later event is tried only if the first keeps failing between accepted probes, and nothing is posted after a later event was accepted. That holds for every status but 429 and 503.
- **Rejected.** Setting an event aside after the probe alone: a receiver whose database is down accepts empty requests and fails all others.
- **Cost.** A failing receiver sees probes, which read as test notifications. If one that accepts only probes is repaired in the instant between its last failure and the later event, the earlier events are set aside, with the alarm.
- **Test.** `tests/monitoring/test_refusals.py`. The finder's script passes.
