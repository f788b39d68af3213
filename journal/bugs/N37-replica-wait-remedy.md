# N37: a stream waited after a device swap while one replica was dead

**Found by** a model that tested the fix of N1. Two of three nodes restarted, and a spare device with a new flash was started.
After 50 s, its sensor's stream still waited, and no `replica_wait` was open.

**Wrong guess.** The alarm was not missing. It opened 58 to 60 s after the spare's start in three runs, since the second device must
first be heard, and the wait must last 30 s. With all three nodes, the stream needed 64 s for the same takeover. The wait is that of
N1: the absent replica may hold another device's readings. With a duplicate device and a gateway outage, three of four runs waited
and had the alarm, and the fourth did not wait.

**Cause.** One of the alarm's remedies failed: `remove-node --force` is refused if fewer nodes than replicas would remain.

**Fix.** The alarm names only the two remedies that ended the wait on real processes and cleared it: starting the node, and
`replace-node --force`.

**Test.** `test_remedy_of_the_replica_wait_alarm_is_accepted_with_as_many_nodes_as_replicas` in `tests/control/test_node_removal.py` applies each command that the message names. It fails with the earlier message.
