# K7: an earlier configuration applies after a rollback (open)

**Known** from `docs/guarantees.md`. Of three nodes, A and C confirm a revocation while B is away. A dies, and C returns with an old disk. B and C accept the token until A is back.

**Why it is open.** B and C see exactly what they would see if C had only restarted and no change had been made. No protocol can tell the two apart, so a fix must refuse something in both:

| Option | Cost |
|---|---|
| Answer only in the state `RECOVERED` | With one node of three dead, any restart of another stops the API, the alarms and the dashboard until an operator forces a recovery. That includes every power failure. |
| Confirm a change only once all three have it | No rule, token or node can be changed while one node is down, so a dead node could not be replaced. |
| Keep the generation in a second file | A restored disk has the old copy of that file too. |

The first two cost more safety than the fault, which needs three faults on three nodes. In that state changes are already refused, nothing expires, and the revocation was reported as incomplete.

**Test.** `tests/control/test_known_issues.py`, expected to fail. `tests/processes/test_rollback.py` runs the sequence.

**Review against "catches up before it votes or answers".** The argument holds only while A is unreachable. The read barrier ended at the first majority, so B and C could also outrun an A that was alive and merely replied later, before C had caught up. That part is fixed: a node that has not finished a whole round of its own no longer ends a round early. Requests can wait up to 3 s longer just after a restart with another node silent. `test_barrier_awaits_a_slow_node_until_a_restarted_one_has_caught_up` shows it.

etcd is no witness for the rest, since its log is on the same disks, and B was away.

**Proof.** In run 1, no change is made, A dies, and C restarts. In run 2, A and C confirm a change while B is cut off, A dies, and C restarts with its disk from before the change. B and C have the same files and get the same messages in both, so they answer in both or in neither. Run 1 is one dead node and one restart, which the cluster must serve. The change in run 2 is confirmed by a majority, which must suffice. A gateway, a client's generation header or the [set of revoked tokens](N41-late-disk-after-a-restore.md#revocations-accumulate) is no witness, since run 2 can also cut off or roll back whatever learned of the change.
