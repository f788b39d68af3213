# N110: a failover after a pause took over 10 s

**Found by** a model that tested failovers, as a lead: 10.1 to 10.2 s.

**Symptom.** The owner, which was also the etcd leader, was paused on three nodes. In 2 of 14 pauses, the next epoch began after 7.3 and 7.5 s instead of about 4 s, and the next reading came after 12.9 and 10.3 s. The machine had three to four runnable processes per core.

**Cause.** An etcd election extends the lease of a dead node, so a node that is silent across one loses its lease at once. That was skipped in two cases.

| Case | Fix |
|---|---|
| The node's lease had been revoked in the last minute. | That limit is meant for firewalls that refuse connections, and now applies only to refusals. Silence needs an election each time. |
| The election was so short that no read of etcd was slow, so no ping was sent. | A new term starts a ping, unless one is outstanding. |

With the first fix alone, 1 of 22 pauses took 6.5 s to the epoch and 10.6 s to the reading. That showed the second case. With both, 22 pauses took at most 5.0 s to the epoch and 9.5 s to the reading, under less load.

**Cost.** A node that is silent for 3 s just after a short election loses its links, also twice in a minute.

**Tests.** `test_silence_across_an_election_revokes_a_lease_again_within_a_minute` and `test_silent_node_loses_its_lease_after_an_election_that_delays_no_read` in `tests/control/test_failure_detection.py`.
