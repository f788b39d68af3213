# Newest readings as overwriting records

## Problem
A newest reading was a block of one second. A backlog of 22 hours therefore split each series into hundreds of ranges, in every summary, vote, checkpoint and query. With 265,000 such ranges, a restarted cluster lost its leases behind summary merges.

## The record
| Option | Objection |
|---|---|
| Only in the owner's memory | `/latest` and alarms would act on a reading that no majority has. |
| A state record per sensor | Revisions order by epoch, so a rolled-back owner could replace a newer second. |
| An overwriting record that queries return too | A second would be `ok`, then `undecoded` once overwritten, and perhaps `lost`. |
| **An overwriting record that covers nothing; the greatest second wins** | `/latest` has a second that a query calls `undecoded`. |

An alert stays a block, and so does the first newest reading beyond LL or HH.

The alarms' evaluated ranges would have fragmented in the same way. They now forget the previous newest reading unless it raised or cleared a condition. In `tests/alarms/test_newest_readings.py`, 300 readings around one excursion leave 3 ranges.

## Stores that already have fragments
They must stay, so they were made cheap instead of migrated. `python -m benchmarks.fragmented_backlog` seeds 265,000 into three nodes. One run each, in seconds, on two cores that other work shared. The load average was 14, 7 and 3, so the outcomes say more than the times.

| | `a51c5a4` | Shared ranges skipped, bisection in reads, bounded catch-up | And one read per sensor and hour |
|---|---|---|---|
| Start (node CPU) | 83 (96) | 20 (19) | 14 (20) |
| `/gaps` | Failed | 6.4 | 4.9 |
| Hourly aggregate | Failed | 32, after one aborted response | 8.1 |
| Report | Failed | 4.0 | 9.1 |

Those queries compete with the first seal and the alarms' catch-up. After another restart they took 3.6, 2.5 and 2.2 s.

For one link with 88,400 fragments, a summary takes 27 ms to decode, a difference 29 ms, and a quorum of three 55 ms. So a failover of such a link still stalls the event loop for over 50 ms, until its backlog has drained.

## Wrong guesses
- We expected that fixing the quadratic `fill_runs` would be enough for aggregates. Several linear passes in Python still took 1.4 s per link, and three links beside a seal exceeded the read timeout.
- The first benchmark used new devices that had never sampled the backlog, and no rate records. The collector then requested the same absent blocks for as long as we watched, 200 s of link time. That state is not what `a51c5a4` leaves, so the benchmark's devices now hold the backlog.
