# H6: 503 while a newcomer copied a link's history

Found by a model that tested replica changes, when it raised the count from 1 to 2. Draining a node with one or two
replicas had the same fault.

A majority of one or two members includes the newcomer. The owner published only what a joint quorum held, and read only
with a recovered one.

While the newcomer recovers, a range now counts as durable if an old majority that includes every staying member holds
it. For a read, those must have recovered, and the newcomer only has to answer. For larger sets that is a joint quorum
already, so nothing changes. The change still completes only once a new majority has everything.

The first idea was to accept any old majority. With three replicas that gives incomplete answers if the change has
completed elsewhere and the newcomer's disk is rolled back.

The lead on three replicas was right in part: if a staying member dies, the newcomer cannot recover, and the change
stayed in progress. The coordinator now aborts such a change, which costs the move until that member returns or is rebuilt.

`test_link_is_served_while_a_newcomer_copies_its_history` and `test_move_is_aborted_if_...` in
`tests/cluster/test_restores_and_moves.py` show these. The script exits 0.
