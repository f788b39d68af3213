# N215: downtime beyond the retention was `lost`

**Found by** a model that tested the operator's tools: a sensor was off for two days, with a retention of one.

**Cause.** The collector acknowledges up to the retention horizon (H4), and a sensor took any acknowledgement of its downtime for proof of a restored snapshot (K6).

**Fix.** A horizon is a midnight UTC that is at least a day old. Both sensors move their doubt to an acknowledgement of such a time. A request for the next second of downtime then ends the doubt, and a later acknowledgement still proves a snapshot. The radio format is unchanged.

**Rejected, from the code.** If the collector did not acknowledge expired seconds, H4 would return, and the sensor would wait forever for a request of its downtime's first second.

**Cost.** A restored snapshot is missed if the stored readings end exactly at such a midnight. Telling the two apart needs a flag in the beacon, which sensors of 0.2.0 cannot parse.

**Test.** `test_acknowledged_horizon_does_not_prove_a_snapshot` in `tests/firmware/test_local_clocks.py`.
