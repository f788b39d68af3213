# N133: A limited token's report applied another dam's later limit

**Found by** a model that tested the clients. Also in 0.2.0.

**Symptom.** After a sensor's id was reused on another dam and got a rule there, the former dam's token saw that limit as reached by its own earlier readings. A refusal of that token's own rule also named the hidden one.

**Cause.** The report undoes the logged changes, starting from all current rules. The token's view of the log withheld that rule's creation, so it was never undone.

**Fix.** The limits come from the unredacted changes, and only the listed changes are redacted. The refusal says `(withheld)` for a rule that the token cannot list.

**Test.** `test_later_rule_of_a_moved_sensor_is_hidden_from_its_former_dam` in `tests/client/test_request_validation.py`.
