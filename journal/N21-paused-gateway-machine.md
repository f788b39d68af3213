# N21: wrong timestamps after a pause of a gateway and its sensor

**Found by** a model that tested the core. Both stopped with their clocks for 20 s, three times. With one node, 114 of 142 `ok` rows were 20 to 60 s early; with three, 5 of 145.

**Causes.**
1. Without a majority, a running gateway ignored the established time, so with one node it never recovered.
2. Between votes, and while no voter was reachable, it vouched for a time that nobody had verified. A sensor that was paused with it saw no contradiction.

**Fix.**
1. A pause is invisible to its machine, but a forward jump shows as a stall. Gateways and nodes now count their stalls (`gateway/stalls.py`). Of two continuations of a verified time, the later is right unless it has stalled that long. In that case nothing is verified until the system clocks agree, and the alarm says so.
2. Time replies and ticks with packets wait for a check that began after them. The sensor then treats the samples after a pause as unverified (K16).

**Rejected.**
- Always stepping to a later established time. A forward jump of the only node's clocks would move link time, and timestamps never go back.
- Waiting for a whole vote. One silent voter delays it by 1 s, and a sensor waits 0.4 s. A check ends with the first sufficient replies.
- Requiring half of all voters for a check. A link with one replica would stop when the two other nodes are down.
- Submitting no unverified tick. Unanswered ticks are what makes a gateway look for a new replica set.

**Cost.** From the code, not measured: one check a second, about three with synchronized sensors and at most 20, each a small request per voter. While no voter is reachable, sensors get no time, so a pause of a sensor then loses that outage's samples. With one node, a jump of both of a machine's clocks can stop collection until its system clock is corrected. The clock query has version 2.

**Remains.** If the only node restarts during the pause, it has no established time, and the two clocks cannot be told from a node that booted with a wrong one. The alarm is raised, but names the node.

**Tests.** `tests/gateway/test_link_time.py`, `test_packets_wait_until_their_second_is_verified`, and `pause_gateway_with_its_sensor` in `tests/devices/test_clock_processes.py`.

**Script.** `sensor_clock_in_outage.py --mode machine` shows 0 wrong rows of 149 with one node, and 0 of 146 with three.
