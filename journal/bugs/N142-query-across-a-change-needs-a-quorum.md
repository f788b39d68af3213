# N142: without a recovered majority, a bounded query failed after any change of device

**Found by** a model that tested the operator's tools, with one node of three dead and another restarted. The sensor's stream
stopped at the change, which N115 has since fixed. A query of stored seconds after the change still got 503.

**Cause.** A query needs no read barrier if its range is fully covered. That was checked for every installation over the whole
range, so a predecessor had to cover its successor's seconds.

**Fix.** Each installation must cover only the seconds from its `valid_from` to its final or redated end. One whose end is not yet
fixed, and a query by address, keep the whole range.

**What remains.** A range that includes the seconds between a change and the new device's first sample has no block there, and
needs a recovered majority, like any other gap.

**Test.** `test_range_across_a_change_of_device_is_fully_covered_once_the_end_is_fixed`.

**Retirements.** A model that tested the fix retired a sensor. Without a successor no final end is recorded, since a reading that an absent
replica holds would extend the series. So the 503 was safe, but it lasted for every later query that selected that sensor.

A final end would hide readings that an owner with a rolled-back configuration collects later, although no successor provides those
seconds. So a recovered majority now records a *confirmed* end, which hides nothing. Queries need no block after it. A later reading
invalidates it until a recovered majority has confirmed the new end.

A retirement that is made without a recovered majority, or by 0.2.0, is confirmed at the next recovery. A query omits readings after a
confirmed end only if one rollback has had them collected, and a second one hides them before any recovery.

Tests: `test_range_after_a_retirement_needs_no_read_barrier` and
`test_owner_confirms_the_end_of_a_retired_sensor_again_after_later_readings`.
