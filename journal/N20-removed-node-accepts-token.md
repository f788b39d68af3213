# N20: removing a cut-off node completes a revocation that it lacks (open)

**Found by** a model that tested the operator's tools. The removed node kept running behind its partition, and answered the revoked token on `/cluster`, `/links` and `/tokens?partial=true`. It refused readings and alarms.

**Cause.** `confirm_revocations` counts only the current nodes, and the node never learns of its removal.

**Why it is open.** Waiting for a removed node would keep every revocation incomplete for good once a node has died. Making an isolated node refuse all tokens after a timeout would take `status` and the dashboard from the last live node, which cannot tell the two cases apart. `remove-node` now says to stop the node.

**Test.** `tests/control/test_known_issues.py`, expected to fail.
