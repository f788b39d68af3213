# The last site, with real devices

## Problem
[340](340-incarnations.md) tested the give-up of two sites with simulated sensors. Nobody had followed the runbook with real gateways, sensors and an edge, and then let the other sites return.

## Method
`tests/processes/test_last_site_devices.py` has five nodes in three zones, two links with `max_age` 6, and an edge for one. Each device samples consecutive integers. Two have a flash of 10 s, so that nobody has some seconds.

1. The last site is down. The others revoke a token, change every rate, replace a device, and acknowledge readings.
2. They are paused, and the last site starts. The test runs the commands of the runbook.
3. The last site is paused, and the others continue. The edge and one gateway restart.
4. The last site continues.

| Check | Result |
|---|---|
| Gateways and the edge refuse the old incarnation | The other sites store no later second, and `status` there names the cause. They exit when the last site reaches them. |
| Rate versions | Only rise, polled twice a second |
| The revoked token | Refused as suspended |
| Missing seconds | The sensors with a whole flash have no `lost` row, and the edge supplies the outage. |
| Seconds that nobody has | Each omitted sample has a `lost` row, in the query and in the stream. |

| Seconds, in four runs at load averages of 30 to 45 | Range | On one core |
|---|---|---|
| `cluster recover --give-up` | 8.8 to 12.0 | 8.1 |
| From its end until the edge's link is current, with the reinstatement | 6 to 9 | 21 |
| Until the other link is current, with the repeated replacement | 19 to 22 | 21 |
| From the last site's return until the others have exited | 0.7 to 2.1 | 3.9 |
| Then until every stream is current | 18 to 20 | 20 |

One run went on with the rest of the manual. Three nodes were added and the links had five replicas after 14 s. `restore` of a given-up disk then turned 32 `lost` seconds of each small flash into readings, with a revision that the stream announced.

## Found
No wrong answer. With three sensors on the link, it was current only after 55 to 60 s. The new owner does not know the standing grants of the lost sites, so it waits for the end of their lease, which was 80 s. The manual promised a minute, and now names the lease.

One run on a single core had a stream that did not advance, although the stores were complete. Its source was rebased while it started, so the client and the nodes differed. Twelve runs of that phase did not repeat it.

## Two findings of 431
- **A restore waited silently for a killed node.** It now names the silent nodes, in both of its parts.
- **`replica_wait` after a move was not reproduced.** Four runs on real processes killed the owner or another node right after the move, and raised no such alarm in 150 s. In 60 simulated seeds, a link had a read quorum again within 4.5 s. The alarm is right if an earlier restart had left a replica unrecovered, or if a killed sensor had damaged a sample, which only all replicas can declare lost.
