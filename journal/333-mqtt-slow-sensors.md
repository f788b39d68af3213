# The MQTT feed of slow sensors

## Problem
Each run of one state was a message, so a sensor with `interval_seconds=5` sent 23 for a block. Eight messages in flight carry 80 a second over a round trip of 100 ms.

## Decision
A slow sensor has no `no_reading` messages. A gap of up to 30 s is nulls within an `ok` message, and a longer one is in none. 64 messages are in flight, or the broker's Receive Maximum, which is 20 in Mosquitto.

A field for the step between values would be smaller, but a subscriber that ignores it would misdate every value. One message per reading needs no nulls, but 11 times the messages. Sensors with an interval of 1 s keep their format.

Mosquitto behind a proxy that adds 100 ms, one run each:

| Batch | `5d861fb` | Now |
|---|---|---|
| 56 s of 300 sensors | 5.7 s | 2.0 s |
| The same with an interval of 5 s | 104 s, 3.2 s of CPU | 1.6 s, 0.1 s of CPU |
| 54 hourly readings | 1,026,124 bytes | 9,034 bytes |

The lag is measured from the newest published reading of a link to its newest stored one. The oldest would show every weak sensor's backfill as a late feed.
