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
- Cause 2: `test_paused_gateway_replies_with_no_wrong_time` in `tests/devices/test_clock_processes.py`. It replaces a scenario that compared the stored rows, whose outcome without checks depends on the phases of the vote and the slots. Untried: reply at once, but hold packets until a vote.
- With one node, in `tests/gateway/test_link_time.py`: one machine pauses while the other stalls or restarts, or the gateway's clocks jump by up to 3 s. Each gives the same clock readings as a fault of the other machine, so no rule is right for both. Stopping collection would avoid the wrong timestamps, but was the third regression. The alarm is raised, and names the correct clock.

**Tests.** In `tests/gateway/test_link_time.py`: `test_link_time_is_verified_after_pauses_of_one_machine`, and the tests of a short stall and of a slew.

**Script.** `sensor_clock_in_outage.py --mode machine` shows 0 wrong rows of 136 with one node. With three it showed 0 of 144, before sensors kept their samples across steps of up to 5 s.
