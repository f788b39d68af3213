# N121: a delayed beacon was taken for drift, and a packet collided

**Found by** seed 1720 of the cluster simulation. The radio delayed a copy of a beacon by 1.58 ms, and a sensor's packet overlapped the next by 0.58 ms.

**Cause.** A sensor set its clock by any beacon within 1 ms plus 200 ppm of the time since the last one. A cell allows for an error of 0.5 ms.

**Fix.** A radio can delay a beacon, but not advance it. So an early one is still taken at once. One that is late by more than the cell and the jitter allow is refused, unless the previous one was late too, which shows drift. Both sensors do this.

**Rejected.**
- Wider margins cost airtime in every cell.
- Obeying the late beacon on the unchanged clock. If it shows drift, the answer is out of its cell by the same amount.
- Lowering the tolerance of every beacon. A step restarts the drift estimate, so with jitter a fast oscillator would never be measured.

**Cost.** A refused beacon or copy each time that the oscillator has gained over 0.5 ms unexpectedly. That error had already moved the sensor's packets out of their cells. With a jitter of 1 ms and beacons 2 to 60 s apart, none of 30,000 was refused at 0, 20 or 50 ppm, and 5 at 150 ppm.

**Wrong guess.** The cost was first given as one beacon. A model that tested the fix changed the drift by 60 ppm, and 9 beacons were refused: the estimate takes minutes to follow, so the gain recurs. It cannot silence a sensor, since a late beacon is never refused after another. On the Python clock, with beacons 30 s apart and no jitter, a change by 60 ppm cost 10 beacons in 570 s, and one by 150 ppm 17 in 990 s. With changes of up to 300 ppm and beacons 2 to 120 s apart, no two refusals were adjacent, and the last came after 34 minutes.

**Limit.** The two beacons that set a clock have no earlier one to be compared with.

**Tests.** `tests/sensor/test_link_clock.py`. Seeds 0 to 1,999 pass, with the check unchanged.
