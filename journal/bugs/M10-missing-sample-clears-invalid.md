# M10: A second without a sample cleared `invalid_value`

**Found by** a model that tested alarms. In a backfill, 2 to 6 of 40 alarms cleared without a valid value.

**Cause.** A range without a boundary is taken to clear in its first second, and validity was evaluated only once an invalid value had been seen.

**Fix.** Validity is also evaluated for each range that begins without a sample.

**Cost.** One more boundary in the checkpoint for such a range.

**Tests.** `tests/alarms/test_reference_evaluator.py`. `alarms/missing_sample_clears_invalid_value.py` exits 0.
