# W7: a joining node deleted its restored backup

Found by a model that tested restores: a new node discarded the restored link, and copied it again from a peer.

A node that stores a link and is not in its replica set hands it over and deletes it. It now postpones the deletion while
links have not been distributed over it, or while it is in the link's placement target. The cost is that a node which
returns after a rebuild frees its space only after the next distribution.

`test_joining_node_keeps_restored_readings_until_links_are_assigned` shows it. The script exits 0.
