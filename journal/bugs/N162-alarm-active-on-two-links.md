# N162: a moved sensor had two active alarms after a restore (not reproduced)

**Found by** a model that tested the operator's tools, once. After an upgrade, a move, a restore and the same move again, one listing
had two active HH alarms of the sensor, 28 s after the repetition. The listing did not have their links, and the data are gone.

**Attempts.** Seven runs on real processes, four of them before the fix of N160: the original steps, two with a value beyond the
limit, and four timings of the restore against the crossing. Each time, the old link's alarm had ended at the first listing after
the stream had passed the move. Neither did 150 random orders of blocks, a newest reading, the end and its redating leave an alarm
active in one link's worker.

**What is known.** The old link's alarm stays active until the new device has reported, so a short overlap is intended. Both
links also count the crossings between the original and the repeated move, since the old device was the sensor's then (N161). Neither
explains an overlap after the stream had passed the move, so the cause is unknown. No crossing was missed in that listing.
