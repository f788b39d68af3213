# N22: an idle second gateway stops collection on a quiet link

**Found by** a model that tested the core. With `max_age` 120, a 1% duty cycle and one sensor, nothing was collected after the first block, and the epoch changed every 30 s.

**Cause.** A gateway counted as silent after 30 s without a packet, even if no packet was due. Each switch starts a new collector, which needed longer than that to get a block.

**Fix.** Silence needs evidence: the collector reports its consecutive empty slots, and three are required. A gateway that has heard a packet, or has been tried before, also gets twice `max_age`, the limit of a sensor's age. So dead sensors' slots do not unseat a working gateway, and a trial that was too short is not repeated.

**Rejected.** Doubling the trial without limit: after a long outage, a gateway without sensors would hold the link for hours.

**Cost.** If the wrong gateway is in use and neither hears anything, the switch takes longer. In virtual time with one sensor, a first trial took 41 s by default, and 188 s with `max_age` 120 and a 1% duty cycle. Later trials take at least twice `max_age`. All took 30 s before.

**Test.** `test_spare_does_not_interrupt_a_quiet_link` in `tests/cluster/test_spare_gateway.py`.

**Script.** `two_gateways_collection.py` passes with 383 readings in 420 s, and one switch of gateways.
