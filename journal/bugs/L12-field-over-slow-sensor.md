# L12: `field` ran over a slow sensor's stored rows

**Found by** a model that tested real devices: 10 of 20 acknowledged samples were `no_reading`.

**Cause.** The check took `/latest` for the end of a series. For a slow sensor that is the newest sample, up to a day
before the last stored `no_reading` row.

**Fix.** The check queries the link's rows from the run's first second, and compares all of them.

**Cost.** One more query per link before a run.

**Test.** `test_field_refuses_stored_seconds_without_a_sample_and_an_earlier_start`. The script exits 0, by the refusal.
