# Reading the configuration

## Problem

A node checked its configuration against a majority once, at its start. After SIGSTOP or a partition it answered from
its old copy: `/annotations` lacked a confirmed note. The same held for the inventory, rules, channels and tokens, and
so for readings, whose installations and flags come from that copy.

| Option | Assessment |
|---|---|
| Answer only while the etcd lease is valid | A pause of less than the lease, or a slow node outside the confirming majority, still answers from an old copy. It would also stop queries while etcd is down. |
| Writers wait for every node that holds a read lease | Safety would rest on clocks. |
| A barrier in each route that needs one | The next new route forgets it. |
| **One round of version reports to a majority, in the authentication middleware** | Chosen. It is the round of `synchronize_copy`, so the protocol gains nothing new. |

Concurrent requests share a round, but only one that starts after they arrived: a round that began before a pause
proves nothing after it. Routes are strict unless listed. The listed ones are those that an operator needs while a
majority is down, and streams, which an old inventory only delays.

The cost is one request to every node per round, and `/readings` now needs a majority of the nodes as well as one of
the link's replicas.
