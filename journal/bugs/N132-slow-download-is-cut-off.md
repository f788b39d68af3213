# N132: A large response was cut off on a slow network

**Found by** a model that tested the clients. Also in 0.2.0.

**Symptom.** At 1 Mbit/s, the report and `/sensors` of 24,000 sensors were truncated although the client read on, and `export` to CSV failed.

**Cause.** Uvicorn takes a response for complete once it is in the transport's buffer. Its keep-alive timer, or `Connection: close`, then closed the transport, and the TLS shutdown discards what is unsent after 30 s. The two 60 s timeouts measured the time to drain a buffer, not the time without progress.

**Fix.** `DrainingTransport` samples the kernel's send queue. It defers the close until the client has acknowledged everything, and aborts only when the queue has not changed for 60 s. The idle timeouts wait for it too. It replaces both earlier timeouts.

**Rejected.** Writing the body in pieces: the kernel accepts data in steps of up to a third of its buffer, and the last pieces would still have only 30 s.

**Cost.** The close of a connection that has written over 16 KiB can come 0.4 s later.

**Tests.** `tests/server/test_slow_download.py`. With the finder's script, the two downloads complete in 78 and 85 s, and so does the export.
