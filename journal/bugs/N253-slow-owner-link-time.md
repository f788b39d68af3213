# N253: link time stood still under a slow owner without a gateway

**Found by** a model that tested the fix of N221. The gateway was killed, and the link failed over to a node whose clock was 3600 s slow. `latest` showed old values as fresh, `/gaps` omitted a backlog (S8), and two `backlog_wait` alarms were cleared (V17).

**Cause.** Until its first tick, the owner's estimate of link time stayed at the newest stored second.

**Fix.** The estimate adds the duration of the ownership. An owner publishes a tick before it commits that tick's readings, so the sum is a lower bound of link time, and a correct clock still prevails.

That alone left one alarm cleared in the finder's script, since the estimate had not yet passed the installation's end. Until the first tick, an end that has an active `backlog_wait` therefore stays overdue. The script then showed the same gaps, staleness and alarms as before the failover. It still exits with 1, for the additional `clock_disagreement`, which is correct.

**Cost.** If a fast owner raised `backlog_wait` for a scheduled end, a later owner clears it only at its first tick or at an abandonment.

**Open.** The time between the newest reading and the failover is not counted. A value is fresh again for `max_age`, and a later end is not in `/gaps`, nor newly overdue, until the estimate reaches it. The vote of `server/alarms/link_clock.py` would shorten this; that was not tried.

**Tests.** `tests/server/test_served_link_time.py`, with an xfail for the time before the ownership.
