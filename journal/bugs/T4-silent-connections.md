# T4: silent connections blocked the API

**Found by.** A model that tested the connectors and tokens.

**Symptom.** 512 connections without a complete request made every request 503 for as long as they
stayed.

**Cause.** Uvicorn's only timer runs from a response to the next byte. Nothing limited the first
request, a partial later one, a body, the rest of a body after a 401, or a blocked write of an
unchunked response.

**Fix.** `HttpProtocol` allows 10 s for headers, 60 s for a body and 60 s for a blocked write.
Further bytes do not extend a stage.

**Cost.** A body of 4 MiB needs 0.6 Mbit/s. A client that keeps opening new connections can still
reach the limit of 512.

**Tests.** `test_connection_without_a_complete_request_is_closed` failed before. The 60 s timers have no
automated test. In one trial, a stalled body was disconnected after 60 s, and unread pipelined
responses after 62 s. The script exits 0.
