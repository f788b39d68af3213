# A held packet blocked a series after a takeover

**Found by** a model that read `release_packets`, and confirmed by the test below.

**Cause.** Without a complete rate table, a standing packet is held until its sensor reports its rate. A takeover sets the
rate without a report, so the block stayed held, was never requested again, and stopped the acknowledgements.

**Fix.** A takeover or a revocation releases the held packets. They are refused, and their blocks are requested again.

**Cost.** None.

**Test.** `test_block_that_waited_for_the_rate_of_a_replaced_device_is_requested_again`.
