# MQTT repeats one prefix under a rate limit

- **Found by** a model that tested connectors, with a broker that accepts 20 messages a second.
- **Cause.** A refusal ended the connection, and the next began the batch again.
- **Fix.** The owner remembers what the broker has accepted of each sensor, and a new connection skips that. Any accepted message resets the retry delay. After `Quota exceeded`, the message is repeated on the same connection, from 10 ms on: reconnecting would limit the feed to one burst per retry.
- **Cost.** None. The replicated cursor still advances by batches.
- **Test.** `tests/monitoring/test_mqtt_feed.py`. The finder's script passes.
