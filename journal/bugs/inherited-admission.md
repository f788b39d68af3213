# An ended installation was never acknowledged after a failover

**Found by** a model that read the collector, and confirmed by the test below.

**Cause.** A new owner cannot repeat its predecessor's admission, and learns its outcome from the next block. An
installation that has ended and delivered everything is asked for no block.

**Fix.** It is asked for its rate, as a device that has stopped sampling already was.

**Cost.** One report.

**Test.** `test_ended_installation_is_acknowledged_although_a_failover_interrupted_its_admission`.
