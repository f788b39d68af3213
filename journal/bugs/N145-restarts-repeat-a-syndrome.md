# N145: under frequent restarts of a collector, a mispredicted block stayed undecoded

**Found by** a model that tested the core, as a lead: one block was `undecoded` for 100 to 140 s with `max_age` 8.

**Cause.** A collector's received bits end with it. Each successor began the block with a syndrome again, and needed several retries to
reach a self-contained block. In the simulated cluster, with a restart every 4 to 8 s, a block with a spike was undecoded until the
restarts ended, after 360 s. With a restart every 10 s or more, no reading was older than 12 s.

**First attempt.** A new collector requested a sensor's oldest gap self-contained if a later block was stored. One run of nine still
stalled: after a persistent step, no later block of that sensor had decoded.

**Fix.** It also does so for a sensor that is more than a long block behind most others. In the same nine runs no reading was older
than 32 s.

**Cost.** At most one self-contained block in place of a syndrome, per such sensor and new collector.

**What remains.** With a restart every 2 s, no collector got an answer to a grant for the block. It is collected once they stop.

**Test.** `test_mispredicted_block_is_collected_although_no_collector_outlasts_its_retries`, whose 2 s case is expected to fail.

**Open.** A model that tested the fix restarted a real gateway every 6 s, with `max_age` 8. All six sensors stalled, so none was behind
the others, and ages reached 136 s until the restarts ended. With restarts every 10 s, the largest age fell from 116 s to 34 s.

**A failed attempt at that.** A collector replicated the start of each overdue block whose syndrome had failed, and its successor
requested that block self-contained. With a real gateway restarted every 6 s, all six sensors still stalled, and their ages grew as without
it. In the simulated cluster, even requesting every overdue block self-contained changed nothing with restarts every 4 to 6 s.

A trace of the 6 s case shows why. A restarted gateway does not know its predecessor's grants, so the collector first waits for the longest
frame, in order that no grants overlap. It then grants the stalled blocks, self-contained, in its last beacon, and ends before the answers.
The choice of coding is therefore not the cause there. A fix would need the gateway to store its open grants before each beacon, which was not tried.
