# L13: a device that was retired before its link's first reading was never asked

**Found by** a model that tested real devices.

**Cause.** On a young link the collector guesses the start, and requests that block instead of a report. If the
installation had ended by the guessed second, it requested neither.

**Fix.** One function, `_estimate_start`, now decides for both requests, so exactly one is made. An installation with a
`valid_from` is always asked for a report.

**Cost.** One report per replaced sensor on a young link.

**Test.** `test_installation_that_ends_before_the_first_reading_of_its_link_is_collected`. The script exits 0.
