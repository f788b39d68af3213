# N222: a gateway that was used again supplied stale grants

**Found by** a model that tested the core, from the code (V15). Reproduced in the simulated cluster: the first of two gateways is cut off for 10 s and then takes over again. Two of four seeds had a collision.

**Cause.** The gateway passed on the grants of its own last beacon, which had long ended. The new collector took the airtime for free, although the other gateway's frame was in force.

**Failed attempt.** Treating those grants as unknown removed one of six collisions. A collector starts at the gateway's oldest buffered tick, so the longest frame that it assumed had ended before its first beacon.

**Fix.** The owner's report tells a gateway that another is in use, and the gateway marks its grants as outdated. The collector then assumes the longest frame from the first tick at which it can transmit. The rate revision and the inventory's ends still apply. A link with one gateway is unaffected, since a restarted gateway has no grants to mark.

**Limit.** A spare's first takeover still counts the longest frame from its oldest tick, and so does a gateway that got no report while the other was in use. Eight simulated first takeovers had no collision.

**Cost.** The first beacon after such a takeover waits for the longest frame. `OwnerReport` and `OpenGrants` each have a new field, within the unreleased transport 4.

**Test.** `tests/cluster/test_reused_gateway.py`.
