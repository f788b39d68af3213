# N130: A slow stream consumer got no readings while any link had no owner

**Found by** a model that tested the clients. A regression since 0.2.0.

**Symptom.** A consumer that took 5 s per batch got 13 empty batches and none of 240 rows in 60 s.

**Cause.** The client leaves a node that lists an unavailable link for 4 s, and it counted the consumer's time. A connection's first batch is empty and now lists the ownerless links, so the client left every node after that batch.

**Fix.** At most 1 s of the consumer's time per batch counts, so a slow consumer gets five batches from each node.

**Rejected.** Counting none of that time: a slow consumer never waits for the node, so it would stay on a partitioned one.

**Cost.** A slow consumer leaves a partitioned node after five batches instead of two.

**Test.** `tests/client/test_slow_consumer.py`. With the finder's script, all 240 rows are in the second batch.
