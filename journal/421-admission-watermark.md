# Acknowledgements with a watermark

## Problem
One acknowledgement serves 300 addresses, and a device must take it only if the collector means its stream. [311](311-radio-format-5.md) kept the admission ids of format 4, and sent a token for each restart. That is unsafe. A copy's first stream is an ordinary child, so the collector admits it like a restart. An original that is out of range meanwhile misses the token, stays admitted, and takes the copy's acknowledgements when it returns.

## Decision
**An acknowledgement states a time, `since`, from which all its addresses have kept their streams. A device remembers the last beacon that confirmed it, and takes the acknowledgement only if that is no earlier.** Each one that it takes confirms it again.

- The rate record has the admitted stream and the second of that change, and is on a majority before the admission is sent. A new owner takes the greatest as `since`, so a failover costs four renewals for the link.
- A restarted address is left out until four renewals with the old `since` have confirmed the other devices.
- A device that fails the test behaves as if it had restarted. So a lost admission, a long deafness, an edge's admission and a returning original all have one remedy, and the collector repeats nothing.
- The state is in RAM, since a boot opens a stream anyway. Tokens, renewals by id, the rate's `admission_id` and an owner's generations are gone.
- Without a complete rate table, `since` is the owner's own start, and each sensor gets an admission after its rate report.

## Options
| Option | Why not |
|---|---|
| A new session for each change, as a takeover had | Three sync beacons per restart, and a renewal per distinct admission id: 300 after a month. |
| A new session only for a fork | The collector cannot know that a child is a copy until the original returns. |
| A fingerprint of each stream in each acknowledgement | One bit per address is 0.75% of the airtime, and is wrong half of the time. |
| An admission that lapses after a fixed time | Every radio outage would cost 300 admissions. |
| A cycle of admissions for the devices that missed a renewal | 100 minutes for 300 sensors at one per acknowledgement, and a former device would use its cell meanwhile. |

These were rejected on paper. The test `test_original_that_missed_the_start_of_its_copy_takes_no_acknowledgement_of_it` has the case.

## The lease
A restarted sensor must use its standing cell before it is admitted, or the cell is wasted ([420](420-device-streams.md)). At first every unreported sensor took the lease, and after a rollback of the rate table their old cells collided with others. Now a boot trusts the stored cell only within the stored session. A sensor that restarts twice in a new session before it reports can still send in an old cell, until its rate report.

## Cost
`since` takes 1 bit until a link's first restart, and then up to 5 bytes per acknowledgement, which is 0.1% of the airtime. A restart takes an admission of 5 bytes and four renewals of about 8. These are counted from the fields.
