# N143: `gaps` listed seconds that queries returned as readings

**Found by** a model that tested the core. An old device was stored 5 s beyond its end, and its successor was abandoned without
a reading. `gaps` had those seconds as `lost`.

**Cause.** Each installation's gaps began at its `valid_from`. Queries and streams begin it at the end of its predecessors.

**Fix.** Owners report the end of each ended installation with the gaps, since the predecessor may be on another link. The
answering node cuts the successors' gaps there. The channel is now `delivery/3/gaps`.

**Test.** `test_gaps_omit_the_seconds_that_a_predecessor_provides` compares them with a query.
