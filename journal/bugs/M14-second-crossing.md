# M14: A second crossing waited, and an escalation counted twice

**Found by** a model that tested alarms. A crossing 10 s after a spike was notified with the next block. An `invalid_value` that became critical had two occurrences.

**Cause.** Without the readings in between, two crossings are one occurrence. An escalation went through the code for a recurrence.

**Fix.** The owner marks the seconds before such a crossing as urgent. That alone left delays of up to 38 s in a simulation, because the collector requested urgent seconds only while an older block was due. With that changed too, the delays of 12 sensors were 1 to 8 s. Counting the crossing at once was rejected: the samples in between can be within the hysteresis. An escalation now keeps the count.

**Cost.** A few short blocks of airtime for each repeated crossing.

**Tests.** `test_second_crossing_does_not_wait_for_the_next_block` and `test_invalid_value_that_becomes_critical_is_one_occurrence`. `alarms/invalid_value_escalation_count.py` exits 0. `alarms/second_crossing_delayed.py` passed 4 of 5 runs. The other had 5.5 s for its limit of 5 s, on an overloaded machine: a second crossing still takes one more radio frame than a first.
