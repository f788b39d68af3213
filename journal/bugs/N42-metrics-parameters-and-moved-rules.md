# N42: `/metrics` ignored unknown parameters

**Found by** a model that tested the API.

**Cause and fix.** The check covered only paths under `/api/`. It now covers `/metrics`, as does `test_every_route_refuses_an_unknown_parameter`.

**Cost.** A scraper that sends parameters gets 400.

**A related lead** was that a dam-limited operator's rule for a sensor follows that id to another dam. It does not: `DamScope.restrict_rule` adds the dam on every route that stores a rule, and `test_limited_operators_rule_does_not_follow_its_sensor_to_another_dam` shows it. A rule that 0.2.0 stored has no dam and no author, so it behaves like an administrator's until a limited operator saves it again.
