# A delayed start of the MQTT feed skips readings

- **Found by** a model that read the code. A test with a substituted survey confirmed it; it was not shown on real processes.
- **Cause.** Each owner resolves `latest` when its first survey succeeds, which can be minutes after `mqtt enable`. A change of the settings in between also replaced an explicit start by `latest`.
- **Fix.** The settings keep the feed's start and the time of the request. An owner that is over 5 s late goes back by its delay and twice `max_age`.
- **Rejected.** Resolving in the request would make it fail while any link is unavailable, and put every sensor's position into the configuration.
- **Cost.** The settings have version 2. A late link also publishes some readings from before the request. The estimate assumes a link that is on time and runs in real time, and readings stored within those 5 s can still precede the start.
- **Test.** `test_delayed_start_skips_no_reading_that_was_stored_since_the_request`
