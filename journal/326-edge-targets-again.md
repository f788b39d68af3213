# The edge's targets on the merged code

[360](360-edge-collector.md) measured them before the later changes of the collector. None has regressed. There is one run per figure, with new seeds.

| Bits per reading with a backhaul outage, and without (`7dbe7aa2`, seed 3511) | `operating` | `storm` | `irregular` | Recovery |
|---|---|---|---|---|
| 1 hour | 3.512, 3.510 | 3.960, 3.933 | 4.088, 4.093 | 1 s |
| 6 hours | 3.459, 3.458 | 3.829, 3.833 | 3.917, 3.920 | 4 to 5 s |
| Live readings after the upload at 400 kbit/s, with a round trip of 0.9 s and of 0 | 3.465, 3.469 | **4.483, 4.282** | 4.267, 4.284 | |
| Their p99 delay from a block's end, s | 9, 8 | 9, 9 | 20, 30 | |

So the slow backhaul costs 4.7% on `storm`, and nothing on the other two. It delays every beacon, or leaves the link with the edge, which changes no rate. Which of the two costs those bits was not separated.

| Real processes on an 8-core machine (`87a8eabc`, 5,000 sensors) | Result | Target |
|---|---|---|
| 24 hours at 10 Mbit/s: critical readings, latest values, all streamed | 1.3, 2.2 and 301 s | 900 s; the transfer takes 224 |
| 1 hour at 400 kbit/s and 0.9 s: the same | 4.2, 20 and 264 s | 365 s; the transfer takes 243 |
| The collecting edge, beside that second upload | 0.067 cores and 440 MiB | 1 core and 1 GiB |

In virtual time at `540c16ed`, outages of 7 days with 300 sensors and of 30 days with 8 lost nothing. Their spools had 125 and 13 MB.
