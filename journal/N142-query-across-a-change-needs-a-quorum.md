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

**Open.** A model that tested the fix retired a sensor. Without a successor no final end is recorded, since a reading that an absent
replica holds would extend the series. So the 503 is safe, but it lasts for every later query that selects that sensor.
`test_range_after_a_retirement_needs_no_read_barrier` is expected to fail. We did not try a fix.
