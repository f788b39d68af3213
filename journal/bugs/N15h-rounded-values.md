# N15h: rounding moved shown values beyond their bound

**Found by.** A model that tested the dashboard.

**Cause.** The dashboard and the report rounded to the bound's decimals, but quantization already uses 99.9 % of the bound.

**Fix.** They round by at most the remaining 0.1 %. For the peak in an alarm's message, a first attempt was undone: the text is derived when an event is read, so events that were already logged and sent changed under their ids. All three upgrade trials failed on that. An alarm now records whether this release has raised it, and only then gets the further decimals.

**Cost.** Two or three more decimals: 0.9990 for 1.00.

**Test.** `test_shown_value_is_within_the_error_bound` and `test_peak_in_an_alarm_message_is_within_the_error_bound` in `tests/monitoring`. `page_cases.py --case rounding` exits 0.
