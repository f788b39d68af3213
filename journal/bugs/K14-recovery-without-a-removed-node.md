# K14: replicas that stayed `Recovering` after a node was gone for good

Known from `operations.md`. With three replicas and one dead, a restart of another needs the dead one's summary.
`replace-node` then waited without end, and the remedy was to start an empty node under the dead one's host name.

A timeout alone would be wrong: the dead node may return with the only copy of a write. A peer now counts as an empty disk
only once the administrator is removing it with `--force` and it has been silent for 15 s, and the others must be a quorum. Until then
`status` names the peer and the commands. See [H6](H6-downtime-during-a-move.md) for a move that waited in the same way.

The first fix needed no `--force`. A model that tested it rebooted a live node during its removal, while one other disk was lost and
the third replica lagged, and lost 240 acknowledged readings. A removal does not say that a disk is gone.

`test_restarted_replicas_recover_only_once_their_dead_peer_is_removed_by_force` shows both.
