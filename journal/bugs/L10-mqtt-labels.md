# MQTT publishes another installation's dam and unit

- **Found by** a model that tested clients. A sensor that was added again in `m3/s` was published in `l/s`, under its old dam.
- **Cause.** The feed looked a sensor up by id, in its first link. On one link, old readings got the newest installation's labels instead.
- **Fix.** Each run of seconds is split where the next installation begins, and gets the labels of its own.
- **Cost.** None.
- **Test.** `tests/monitoring/test_mqtt_feed.py`. The finder's script passes.
