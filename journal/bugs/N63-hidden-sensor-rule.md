# N63: a limited token's rule hid a later rule for the same sensor

**Found by** a model that tested alarms. An administrator's HH limit for a sensor was accepted, and had no effect. 0.2.0 refused it as a duplicate.

**Cause.** A limited token's rule for a sensor gets that sensor's dam. It is then more specific, and no duplicate.

**Fix.** A new rule for a sensor is refused if an existing one differs only by having a dam. The error names that rule.

**Cost.** Who wants both rules must set the one without a dam first, or both together. Existing pairs can still be edited.

**Test.** `test_new_sensor_rule_is_refused_behind_one_that_adds_only_the_dam`.

**Second fix.** A model that tested the fix found that it missed the reverse order, and refused rules that set different limits. A limited token's new rule is now refused too, and only a shared limit counts. See `test_limited_token_cannot_override_a_sensor_rule_through_the_added_dam`.
