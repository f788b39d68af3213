# K14: replicas that stayed `Recovering` after a node was gone for good

Known from `operations.md`. With three replicas and one dead, a restart of another needs the dead one's summary.
`replace-node` then waited without end, and the remedy was to start an empty node under the dead one's host name.

A timeout alone would be wrong: the dead node may return with the only copy of a write. A peer now counts as an empty disk
only once the administrator is removing it and it has been silent for 15 s, and the others must be a quorum. Until then
`status` names the peer and the commands. See [H6](H6-downtime-during-a-move.md) for a move that waited in the same way.

The cost is that a silent node which is being removed counts toward the tolerated lost disks.

`test_restarted_replicas_recover_once_their_dead_peer_is_being_removed` shows it. There is no script.
