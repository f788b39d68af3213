# L15: a failed result looked complete over HTTP/1.0

**Found by.** A model that tested the clients.

**Symptom.** curl exited 0 with 302,401 of 2,592,061 rows.

**Cause.** An HTTP/1.0 body ends with its connection, and Uvicorn closed TLS normally after a
failure.

**Rejected.** Refusing HTTP/1.0, which proxies use.

**Fix.** `HttpProtocol` aborts an incomplete HTTP/1.0 response without a TLS close_notify. Many
clients ignore a missing one, so the socket also has a linger time of 0, which resets the
connection. That is set before the response, so the kernel also applies it if the node is killed.

**Regression.** The first fix left the linger time at 0 after a complete response. A model that
tested it read at 20 KiB/s, and lost over half of the rows when the TLS shutdown timed out. The
option is now cleared before the last part of the body (`tests/server/test_http_protocol.py`).

**Tests.** `test_only_a_complete_response_ends_an_http_1_0_connection_normally` failed before. In one trial,
curl exited 56 after the node was killed. The script exits 0.

**Second find.** A model that tested slow downloads got exit status 0 from curl with 91,049 of
92,000 rows. The reset was cleared while the end of the body was still in the node's buffers, which
a SIGTERM, a SIGKILL or a pause of over 60 s then discarded. It is now cleared only when
`DrainingTransport` closes the connection of a complete response.
`test_abort_resets_a_connection_whose_complete_response_is_still_buffered` failed before. The
finder's script passes with its default fault, with a stalled client and without a fault.

**Cost.** Those faults now also reset a response whose rest is all in the kernel's buffer, which
the client used to receive whole. The TLS layer hides the buffer below it, so the node cannot tell
the two cases apart.

**Not investigated.** In one run, Python's `http.client` over HTTP/1.0 raised no error for the
truncated results for which curl reported the reset.

**Open.** A model that tested that change had a client half-close its connection before reading. asyncio then closes
the socket itself, with the reset still set, so a complete response fails visibly. We kept the change, since the earlier
fault was silent. `test_complete_response_reaches_a_consumer_that_has_half_closed` is expected to fail.
