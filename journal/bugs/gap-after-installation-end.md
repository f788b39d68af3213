# A gap after the end of an installation was `lost`

**Found by** a model that read `plan_span`, and confirmed by the tests below.

**Cause.** A block can be stored after `valid_until` before the owner learns of the end, and the series then extends to it.
No collector requested the seconds in between, so they were `lost` although the device had them.

**Fix.** The collector collects up to the last stored reading. The gap is `undecoded`, raises `backlog_wait`, and can be abandoned.

**Cost.** Streams wait for that gap as for any backlog.

**Tests.** `test_gap_before_a_reading_that_was_stored_after_the_end_is_collected` and `..._is_not_lost`.
