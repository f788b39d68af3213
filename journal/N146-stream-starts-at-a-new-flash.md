# N146: a stream skipped readings that only an absent node held

**Found by** a model that tested links which are added while a node is dead. It restored a backup from before a link, added the link again, and gave its sensor a new flash while the only node with the earlier readings was down. A stream from the beginning started at the new flash's first sample. Queries got 503 meanwhile, and returned all readings once the node was back, but the stream never delivered the earlier ones.

**Cause.** A stream accepts a series start without a recovered majority. Otherwise every new stream would wait after a restart with one node down.

**Open.** We have not tried a fix. One to try: wait only if the series start itself was recorded without a recovered majority. `test_stream_delivers_an_earlier_start_that_only_an_absent_replica_held` is expected to fail.
