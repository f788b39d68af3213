# N253: link time stood still under a slow owner without a gateway

**Found by** a model that tested the fix of N221. The gateway was killed, and the link failed over to a node whose clock was 3600 s slow. `latest` showed old values as fresh, `/gaps` omitted a backlog (S8), and two `backlog_wait` alarms were cleared (V17).

**Cause.** Until its first tick, the owner's estimate of link time stayed at the newest stored second.

**Fix.** The estimate adds the duration of the ownership. An owner publishes a tick before it commits that tick's readings, so the sum is a lower bound of link time, and a correct clock still prevails.

**Open.** The time between the newest reading and the failover is not counted. A value is fresh again for `max_age`, and `backlog_wait` is cleared until the estimate has passed the installation's end by twice `max_age`. In the finder's script, about 20 s after the failover, `latest`, `/gaps` and one alarm were correct. The other alarm was still cleared, so the script still fails. The vote of `server/alarms/link_clock.py` would shorten this, but it begins 5 s after the failover; that was not tried.

**Tests.** `tests/server/test_served_link_time.py`, with an xfail for the time before the ownership.
