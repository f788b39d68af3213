# N200: DNS timeouts for one webhook's host silenced all channels and stopped collection

**Found by** a model that tested the clients and connectors. While the lookups of an off-site webhook timed out, an on-site webhook got 0 of 15 events, nodes could not reconnect to each other, and a node did not exit after SIGTERM.

**Cause.** uvloop resolves on two threads of libuv, in order. A timeout abandons a lookup but leaves it queued, so retries filled the queue, and the loop's shutdown waited for it. The lookups of the lease's etcd client, of MQTT, of the probe of a removed node, and of the node's own name for `EHLO` used the default executor, which also serves file I/O and is joined at exit.

**Fix.** `resolver.py` runs each lookup on a daemon thread, and equal lookups share the outstanding one. The event loops of the node, its lease and the gateway use it as `getaddrinfo`. uvloop's `create_connection` bypasses that method, so the transport and SMTP pass it a socket from `net/tcp.py`. MQTT and the probe, which resolve inside blocking calls, get daemon threads. If the node's own name takes over 2 s, `EHLO` names its address.

**Not changed.** The Python client resolves on its caller's thread, so a node whose lookup times out delays one failover by the resolver's timeout. No fix was tried: a limit on the lookup would make every node unreachable behind a slow resolver, such as one whose first name server is down. `tests/client/test_lookup_timeout.py` is its xfail.

**Test.** `tests/monitoring/test_host_names.py`. It replaces `getaddrinfo` with `LD_PRELOAD`, because libuv does not call Python's.
