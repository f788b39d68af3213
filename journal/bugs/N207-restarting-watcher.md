# N207: no `link_unavailable` while the watcher kept restarting

**Found by** a model that tested the core. With three of five nodes dead and node-00 restarting every 22 s, no event came in 200 s.

**Cause.** The count of missed surveys was in the watcher's memory, and every other node dropped its own when the watcher answered.

**Fix.** Survey replies carry the counts. The other nodes copy the watcher's, and a watcher takes the longest during its first eight
surveys. There is still one watcher at a time. Letting a second node count on its own was rejected, since both would raise.

The first attempt also passed on what a node had counted while it waited for the others to start, so that a staggered start of the
cluster raised sooner. A node now drops such a count when a lower one answers.

**Limit.** A watcher that answers every probe of the others but never lives for one survey, about 3 s, advances no count.

**Tests.** `tests/server/test_watcher_restarts.py`.
