# M12: A slow sensor's late sample was not compared

**Found by** a model that tested alarms. 58 occurrences of 59 after an outage.

**Cause.** A second counted as compared once the second exactly a window earlier had arrived, although its partner could be in a neighbouring block.

**Fix.** A reading is compared once no second that is nearer than its partner is outstanding.

**Cost.** Such a pair waits for that block.

**Tests.** `tests/alarms/test_reference_evaluator.py`. `alarms/rate_pairs_missed_with_jitter.py` exits 0.
