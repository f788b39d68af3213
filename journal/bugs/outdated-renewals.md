# Outdated renewals displaced devices that had just taken over

**Found by** a model that tested the core, once: after new flash files, one of 8 sensors delivered nothing for 4 minutes, with
a false `duplicate_device`. In virtual time, 11 of 12 seeds had the alarm, and 9 of 36 rounds had not finished after 700 s.

**Cause.** Renewals are queued, and a beacon takes one per queue. Concurrent takeovers left some queued beyond the next admission.
Such a renewal named the former admission and displaced the successor, whose next takeover queued more of them.

The first guess was that a successor's own report, before its admission, counts as a second device. That is a second
cause of the alarm if replication is slow, but not of the delay.

**Fix.** A renewal is compared with the rate table when it is sent. A successor's first packet as the bound device does not
turn its own earlier reports into a duplicate. With the first change, none of 20 seeds had the alarm, and the slowest of 60 rounds took 422 s.

**Cost.** One pass over a renewal's addresses when it is sent.

**Tests.** `test_concurrent_takeovers_displace_no_successor`, `test_successor_that_waits_for_its_admission_is_no_duplicate`.
