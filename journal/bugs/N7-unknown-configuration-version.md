# N7: a configuration of a later release was taken for damage

Found by a model that tested downgrades. Nodes replaced it with the initial configuration, so a revoked token worked again.

The decoder raised one error for damage and for an unknown version. The version byte has no checksum, so refusing every
unknown one would let a flipped bit stop a node. Nodes, `backup` and `restore` now refuse if two otherwise intact files have the
same later version. That has no cost.

`test_configuration_of_a_later_release_is_refused_and_not_taken_for_damage` shows it. The script exits 0.
