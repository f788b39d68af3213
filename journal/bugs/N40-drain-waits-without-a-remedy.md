# N40: `replace-node` waited without saying for what

**Known** from the README: two of five nodes are dead, and another restarts.

**Cause.** A write may be only on the two dead nodes and the restarted one, whose disk may be old. `--force` gives up one named disk, so the replicas rightly wait for the other. Letting it give up every silent disk was rejected: [K14](K14-recovery-without-a-removed-node.md) lost readings that way. But the command printed only a count.

Reading the coordinator showed a second wait, which needs no restart. Once the other dead node had expired, four nodes remained for five replicas, and the step that moves etcd members was skipped with the rebuild. The replaced node kept its member without end.

**Fix.** A member also leaves a replaced node in that state. After 20 s without progress, the commands name the silent nodes and the remedy, which differs if a link has no majority. `drain-node --cancel` now passes `--force` on; it was refused in exactly the state for which the option exists.

**Cost.** None.

**Test.** `tests/control/test_node_removal.py`.
