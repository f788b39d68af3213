# W3: `provision` and `cluster show` answered from one isolated node

**Found by** a model that tested the core. Behind a partition, `provision` wrote the file of a replaced device, with exit status 0.

**Cause.** `_fetch_newest` stopped early at a majority, but did not require one.

**Fix.** The replies must be a majority of the voters of the newest one. Only a running gateway accepts fewer, since its link's replicas may be a minority of the nodes. The lead that a full node without the inventory could be chosen again and again was real: a failed fetch now counts against that node.

**Cost.** `cluster show`, `provision` and the start of `field` fail without a majority of the nodes.

**Test.** `tests/control/test_session.py`. The finder's script passes.
