# The MQTT feed

## Problem
Publish each sensor's readings in order and at least once, through failovers and broker outages, without delaying collection.

## Decision
The owner of each link follows the ordinary ordered stream and replicates its cursor every 10 s. The store is the queue, so a broker outage costs no memory. A separate bridge process would have needed its own failover. All owners of a link share a client id, so the broker disconnects a replaced one.

A message is a block, not a reading. Publishing 500 messages of 58 readings, in batches of five, to Mosquitto on loopback without TLS took 310, 277 and 312 µs of our CPU per message. For 1,035 blocks/s that projects to 0.3 cores, and to about 18 cores at one message per reading. The feed is off until a broker is configured.

## What we found
- **aiomqtt 2.5.1 discards the reason code of a PUBACK.** With an access list that denies the topic, `publish` returns normally, so the cursor would pass readings that the broker dropped. We require MQTT 5, whose PUBACK has the code, and override the private callback. A test with a real access list guards the override, and the dependency is bounded below version 3.
- Because a broker can refuse one message and accept the next, a sensor has only one message in flight. Eight sensors are published concurrently.
- A cursor at "latest" is resolved by the first poll. A failover before the next checkpoint would resolve it again, later, and skip readings. The feed now stores explicit positions before it connects.
- aiomqtt connects in the default executor. A node's links could fill that pool while a broker is unreachable, so they connect one at a time.
- With one feed per link, the two parts of a moved sensor raced on one topic. Making the new feed wait for the old one would need a protocol between owners. The stream already orders a move, so a sensor now stays in the feed of its first link.
- paho also ignores a broker's Maximum Packet Size. A live message fitted a small limit, but one of 600 readings after an outage would have been refused on every retry. Messages are now split to fit.
- MQTT 5 obliges a client to use the broker's Server Keep Alive, which paho does in 2.2 (its pull request 941), so that is now the minimum version. It still ignores Maximum QoS, and a broker limited to QoS 0 is now refused by name.
- aiomqtt closes nothing if its connection attempt is cancelled or times out. A replaced owner would have kept an idle connection under the link's client id.

## A fault that the test hid
After one failed publication, a link's feed stopped for good, and its failure metric disappeared with it. The retry loop ends when `Task.cancelling()` is above zero, and in Python 3.11 a `TaskGroup` whose child fails leaves that count at 1. The failover test changed the broker's settings after the outage, which restarts every feed. `run_concurrently` now gives its group a task of its own, and a test lets the feed recover with no change of settings. We found it because the same group raised a wrapped exception under Debian's Python 3.11.2, and not under 3.11.7.

## Without aiomqtt
The fixes above grew to three overridden private methods and two private attributes of aiomqtt. Everything that they needed is public in paho, which aiomqtt wraps: the reason code of a PUBACK, the properties of a CONNACK, and `loop_read`, `loop_write` and `loop_misc` for an external event loop. `server/mqtt/session.py` now uses these, and the dependency is gone. paho's own thread was no option: it calls `select`, which refuses descriptors above 1023.
