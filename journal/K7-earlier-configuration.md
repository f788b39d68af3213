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
