# N20: removing a cut-off node completed a revocation that it lacked

**Found by** a model that tested the operator's tools. The removed node kept running behind its partition, and answered the revoked token on `/cluster`, `/links` and `/tokens?partial=true`. It refused readings and alarms.

**Cause.** `confirm_revocations` counted only the current nodes, and the node never learned of its removal.

**Rejected.** Making an isolated node refuse all tokens after a timeout would take `status` and the dashboard from the last live node, which cannot tell the two cases apart. `--force` is no evidence that a node has stopped.

**Fix.** `remove-node` itself tells the node to exit, since the administrator may reach a node that its peers do not. The configuration lists the node with the names of its tokens, and their revocations stay incomplete, until its host refuses a connection to its API port, a live node has its address, or the administrator passes `--stopped`. A removed node that starts again reaches no majority, so one observed stop suffices.

**Limits.** A node that neither its peers nor the administrator reach still accepts the token, as the incomplete revocation says.

**Cost.** After the removal of a host that is switched off, revoking an older token needs one `remove-node --stopped` to complete.

**Test.** `tests/control/test_node_removal.py`.

**A rejecting firewall.** It gave the same `ECONNREFUSED` as a closed port. By default, `iptables` and `nft` reject with ICMP, while a closed port answers with a TCP reset. The probe now reads the socket's error queue, and counts only a reset. `test_node_behind_a_rejecting_firewall_does_not_count_as_stopped` shows it with `nft`.

**Open.** A firewall that is set to send TCP resets produces the packet of a closed port, so no probe can tell them apart. The alternative is to require `--stopped` after the removal of every crashed node, which is the common case. `tests/control/test_known_issues.py` has the expected failure.

**Proof.** In run 1, the node's process has crashed. In run 2, it runs, and its host's firewall resets every connection from and to the cluster and the administrator. The same kernel sends the same resets, on every port, so the cluster completes the revocation in both runs or in neither. The node in run 2 sees what the last live node of a cluster sees, so it refuses its tokens in both of those cases or in neither. Any fix therefore either leaves revocations incomplete after each removal of a crashed node, or takes `status` and the alarms from a last live node.
