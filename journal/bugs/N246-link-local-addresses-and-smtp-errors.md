# N246: link-local IPv6 addresses were unreachable, and SMTP errors named no host or port

**Found by** a model that verified the fixes of N200 and N201, of which both were regressions. Email to a name that resolves to
`fe80::25%eth0` failed with `EINVAL`. A channel's failure reason omitted the host, or named "port None".

**Cause.** uvloop's `sock_connect` resolves the host and port again, which drops a separate `scope_id`. The errors of `connect_socket`
were passed through, and aiosmtplib accepts no port together with a socket.

**Fix.** `net/tcp.py` puts the scope into the host. `server/alarms/smtp.py` builds the message from the channel's host and port.

**Tests.** `tests/monitoring/test_smtp_connection.py`.
