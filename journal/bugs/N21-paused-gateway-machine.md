# N21: wrong timestamps after a pause of a gateway and its sensor

**Partly fixed.**

**Found by** a model that tested the core. Both stopped with their clocks for 20 s, three times. With one node, 114 of 142 `ok` rows were 20 to 60 s early; with three, 5 of 145.

**Causes.**
1. Without a majority, a running gateway ignored the established time, so with one node it never recovered.
2. Between votes, and while no voter is reachable, it vouches for a time that nobody has verified. A sensor that was paused with it sees no contradiction.

**Fix.**
1. A pause is invisible to its machine, but a forward jump shows as a stall. Gateways and nodes count their stalls (`gateway/stalls.py`). Of two continuations of a verified time, the later is right unless its stalls and a slew of 10% can explain the difference. Otherwise the vote decides as in release 9348237.
2. The gateway's part is open. The sensor treats the samples since the last vote as unverified (K16), which helps only for pauses over 5 s, and while those samples are not yet collected.

**Undone.** For cause 2, time replies and packets at first waited for a *check*, a confirmation by the voters that began after them. A model that tested this found three regressions, under more ordinary conditions than the bug:
- While the nodes were down, a sensor got no time and could not see its own pause. It lost the whole outage, and a sensor of the release stored wrong timestamps.
- The check counted against the sensor's round trip limit of 0.4 s, so a slow network collected nothing.
- With one node, a short stall during a pause of the node cannot be verified, which stopped collection for good.

**Results** of that model's `gateway_faults.py`, with one node and one run each:

| Arguments | Release | With checks | Now |
|---|---|---|---|
| `outage --pause 2` | 3 lost | 72 lost | 3 lost |
| The same, sensor of the release | 3 lost, 0 wrong | 24 wrong | 3 lost, 0 wrong |
| `slow-start`, 260 + 160 ms | Collected | Nothing | Collected |
| `node-pause --pause 2` | 0 wrong | Stopped | 0 wrong |
| `node-pause --pause 20` | 18 of 51 wrong | 38 of 51 | 19 of 54; all rows after the step, as in the release |
| `gateway-pause --pause 5` | 55 wrong | Not run | 2 wrong |
| The same, three nodes | 2 wrong | Not run | 2 wrong |

**Rejected.** Always stepping to a later established time. A forward jump of the only node's clocks would move link time, and timestamps never go back.

**Cost.** Gateways and nodes read their clocks five times a second. The clock query has version 2.

**Open,** as in the release, each with a strict xfail test:
- Cause 2: `test_paused_gateway_replies_with_no_wrong_time` in `tests/devices/test_clock_processes.py`. It replaces a scenario that compared the stored rows, whose outcome without checks depends on the phases of the vote and the slots.
- With one node, in `tests/gateway/test_link_time.py`: one machine pauses while the other stalls or restarts, or the gateway's clocks jump by up to 3 s. Each gives the same clock readings as a fault of the other machine, so no rule is right for both. Stopping collection would avoid the wrong timestamps, but was the third regression. The alarm is raised, and names the correct clock.

**Tests.** In `tests/gateway/test_link_time.py`: `test_link_time_is_verified_after_pauses_of_one_machine`, and the tests of a short stall and of a slew.

**Script.** `sensor_clock_in_outage.py --mode machine` shows 0 wrong rows of 136 with one node. With three it showed 0 of 144, before sensors kept their samples across steps of up to 5 s.

## Second fix

It covers most of the open cases above.

**Cause 2.** Replies still leave at once, which avoids the three regressions. Only a tick with packets waits, for at most 0.3 s, for the established time of the voters whose last round trip was under 0.1 s. A later time starts a vote, and a step drops the packets.

**One node.** Two machines cannot decide, but a sensor is a third. Its continuation of link time, less its stalls and a slew, is a lower bound of the true time. A sensor that gets an earlier reply reports its time in a new datagram. Without a majority, the gateway steps to a system clock that agrees with that report.

**Rejected.** Deriving a restarted node's established time from its raw clock. Its stalls during the restart are unknown, so a jump then would move link time forward for good.

**Results** on real processes, one run each, with a Python, a C and a 0.2.0 sensor:

| Fault | Before | Now |
|---|---|---|
| Three nodes; gateway and sensors pause ten times for 2.5 s | 11 wrong rows | 0 |
| The only node pauses for about 20 s while the gateway stalls | 57 wrong rows | 0 |
| The gateway pauses while that node stalls | Collection stops | Continues, 0 wrong |
| Either pauses while the other restarts | Not run | 0 wrong |

The alarm names the paused machine in each. A first harness showed no wrong row before the fix, because it left the gateway's timers running, so a vote followed each pause at once.

**Cost.** Up to one more request per voter and second for each link, and its round trip in a tick's latency.

**Still open,** with the same xfail tests: a gateway with no voter within 0.1 s; one node and no sensor that kept running; a jump of the gateway's clocks by up to 3 s. For that jump, a sensor's earlier time proves nothing, since the sensor may have paused with the node.

**Tests.** `tests/devices/test_gateway_ticks.py`, and the three `test_a_sensor_*` of `tests/gateway/test_link_time.py`.
