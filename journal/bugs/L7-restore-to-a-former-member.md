# L7: readings restored to a former replica stayed hidden

Found by a model that tested restores: queries gave 200 with 0 of 300 rows until all nodes had restarted.

The members did copy the blocks, but an owner asks for summaries only when a replica's token or recovery state changes.
A replica now renews its token when it begins and ends a copy from a former member, and reports `recovering` between.

That alone leaves the seconds between the members' recovery and the former member's first hint, as after a restore of
all nodes. A replica without a recovered peer therefore asks every other node, and waits up to 2 s for them.

The cost is that wait, after a restart of a whole replica set while another node is down, and a new message, `LinkAbsent`.

The first two tests of `tests/cluster/test_restores_and_moves.py` show both parts. The script exits 0.
