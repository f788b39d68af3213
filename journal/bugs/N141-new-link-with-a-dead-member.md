# N141: a link that was added while a node was dead never recovered

**Found by** a model that tested the core. With one node dead, `add-sensors` created links. Their replicas stayed `recovering`, so
queries of the dam, `latest` and `gaps` failed, and the dead node's replicas were not rebuilt.

**Cause.** A new replica cannot tell a new link from a lost disk, so without a recovered peer it waited for every member.

**Rejected.** Placing new links on live nodes alone does not help a cluster with as many replicas as nodes, nor one that has yet
to notice the death.

**Fix.** A node that saw the link appear after its configuration had recovered has never voted on it. Its replica recovers once it
has merged from a majority, and the other members have been silent for 2 s. It still asks the other nodes, which may hold a restored
copy. A restart or damage ends that knowledge.

**Regression.** A model that tested the fix restored a backup from before a link, and added it again while the only node with its
readings was down. The link counted as new, and a query answered 200 without those readings. The same happened when restored nodes
adopted a survivor's configuration, so the configuration's own recovery epoch is no test. A node now counts no link as new once its
ballots have a recovery epoch. Such a cluster waits for the dead member or `--force`, as before; that has an expected failure.

**What remains.** A new link may still be placed on the dead node, and is rebuilt with the other links. With a single replica it is
unavailable until that node returns, like the node's other links.

**Tests.** `tests/cluster/test_new_links.py`.

**The restored cluster.** Not tried: each node could report its stored links, and a link that no member had reported would count as new.
A stopped node can be restored after its last report, and a query would then answer 200 without its readings, as in the regression above.
