# N201: email was never sent if the first address of the server's name dropped packets

**Found by** a model that tested the clients and connectors, with a name for `::1` and `127.0.0.1` and a filter on the first.

**Cause.** uvloop's `create_connection` tries addresses in turn, within one timeout, and the first used all of it in every attempt. Connections to nodes had the same fault.

**Fix.** `net/tcp.py` starts one more attempt every 250 ms (RFC 8305), for SMTP and the transport. A refusal counts as a node's crash only if every address refuses, as before. Webhooks and the etcd client already did this through anyio. MQTT and the Python client have a timeout per address.

A sensor sent only to the first address of its gateway's name. It now sends each subscription to the next address until one replies (`devices/gateway_socket.py`). Sending to all at once would subscribe it twice at a dual-stack gateway.

**Test.** `tests/monitoring/test_host_names.py`.
