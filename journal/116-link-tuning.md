# What the slots and the tuning constants are worth

## Slots against frames alone
Entry 112 built two designs. Seed 701, two hours; the last two columns have the range of twelve seeds.

| Scenario | Frames alone: gain | p99 age, s | With slots: gain | p99 age, s |
|---|---|---|---|---|
| `operating` | 2.35 | 58 | 2.53 to 2.54 | 57 |
| `lossy` | 1.99 | 64 | 2.20 to 2.24 | 62 to 65 |
| `hardware` | 1.82 | 60 | 1.93 to 1.95 | 59 to 62 |

Slots save 6 to 10% of the bits. The closed form predicted 7 to 11%.

## The constants
`python -m benchmarks.link_tuning` halves and doubles each one, on two seeds of 2,400 s. A cell has the mean change, and in brackets the difference between the seeds. The run preceded the last changes of entry 113, which replaced `NEWEST_LEAD_SECONDS`.

We hoped to find the 2.4% that `operating` lacks for a gain of 2.6. No constant gives it more than 0.4%. Many effects are below the noise of two seeds, so this shows that the values are not critical, and not that each rule is needed.

| Constant | Scenario | Halved: bits | p99 age | Doubled: bits | p99 age |
|---|---|---|---|---|---|
| `MAX_WAIT_SECONDS` | `operating` | +0.1% (1.5) | -1.0 s (0.0) | 0 | 0 |
| `MAX_WAIT_SECONDS` | `split` | +0.8% (0.6) | -1.0 s (0.0) | 0 | 0 |
| `LATE_SHARE` | `irregular` | -0.0% (0.2) | -0.5 s (1.0) | +0.8% (1.7) | +1.0 s (0.0) |
| `LATE_SHARE` | `hardware` | +0.1% (1.4) | 0 | +1.1% (2.2) | +1.5 s (3.0) |
| `OVERFLOW_FRAMES` | `earthquake` | -0.5% (1.8) | +0.0 s (12.0) | +0.4% (0.8) | +2.5 s (7.0) |
| `OVERFLOW_FRAMES` | `lossy` | +0.7% (0.3) | 0 | -0.3% (0.5) | 0 |
| `OVERFLOW_FREE_SECONDS` | `narrow` | 0 | 0 | 0 | 0 |
| `OVERFLOW_FREE_SECONDS` | `outages` | -0.4% (2.0) | +4.0 s (24.0) | +2.8% (2.3) | +10.0 s (14.0) |
| `MAX_RETRY_UTILIZATION` | `narrow` | 0 | 0 | 0 | 0 |
| `MAX_RETRY_UTILIZATION` | `lossy` | +9.5% (0.9) | 0 | -0.3% (1.1) | 0 |
| `BACKLOG_FRAME_BYTES` | `narrow` | +1.1% (0.5) | -12.5 s (1.0) | -0.1% (0.2) | -2.5 s (1.0) |
| `BACKLOG_FRAME_BYTES` | `outages` | -1.5% (2.7) | +13.0 s (10.0) | +6.4% (8.3) | +15.5 s (7.0) |
| `COPY_PRICE` | `lossy` | +0.2% (1.6) | -5.5 s (9.0) | -2.9% (0.1) | +6.5 s (17.0) |
| `COPY_PRICE` | `hardware` | +1.6% (1.0) | +2.0 s (2.0) | +0.4% (1.0) | +4.0 s (6.0) |
| `MAX_AIRTIME_SHARES` | `garbage` | -0.7% (0.2) | 0 | -0.8% (1.3) | +0.5 s (1.0) |
| `MAX_AIRTIME_SHARES` | `weak` | +0.5% (1.7) | +0.0 s (2.0) | +0.1% (1.0) | +0.5 s (1.0) |
| `ABSENCE_PROBABILITY` | `weak` | +0.4% (2.9) | -0.5 s (1.0) | +1.2% (2.2) | 0 |
| `ABSENCE_PROBABILITY` | `outages` | +3.9% (2.5) | +10.5 s (21.0) | +6.9% (6.9) | +2.0 s (28.0) |
| `CALL_BACKOFF` | `weak` | -0.2% (0.6) | 0 | +0.8% (0.6) | 0 |
| `CALL_BACKOFF` | `outages` | +1.3% (10.1) | +1.0 s (8.0) | -0.5% (7.3) | +5.0 s (18.0) |
| `SILENCE_SECONDS` | `outages` | +1.4% (0.7) | +5.5 s (27.0) | +1.3% (4.8) | -6.0 s (16.0) |
| `NEWEST_LEAD_SECONDS` | `earthquake` | -0.2% (0.6) | -3.5 s (11.0) | +2.0% (0.1) | +22.0 s (4.0) |
| `NEWEST_LEAD_SECONDS` | `garbage` | +0.1% (1.2) | 0 | -0.5% (0.5) | 0 |
| `QUICK_SEARCH_NODES` | `operating` | -0.2% (1.0) | 0 | -0.1% (1.1) | 0 |
| `QUICK_SEARCH_NODES` | `irregular` | +0.3% (0.2) | +0.5 s (1.0) | -0.1% (1.8) | -0.5 s (1.0) |
| `THOROUGH_SEARCH_NODES` | `operating` | +0.4% (0.7) | 0 | -0.3% (0.4) | 0 |
| `THOROUGH_SEARCH_NODES` | `irregular` | +0.1% (2.0) | +1.0 s (2.0) | +1.0% (1.4) | +0.5 s (1.0) |
| `THOROUGH_SEARCH_TESTS` | `operating` | +0.1% (0.7) | 0 | +0.1% (0.7) | 0 |
| `THOROUGH_SEARCH_TESTS` | `irregular` | +0.1% (1.3) | 0 | -0.0% (1.0) | 0 |
| `BACKLOG_SEARCH_SECONDS` | `narrow` | +0.5% (0.7) | +3.5 s (17.0) | -0.8% (1.2) | +9.0 s (2.0) |
| `BACKLOG_SEARCH_SECONDS` | `outages` | +1.3% (1.3) | +12.0 s (36.0) | +3.9% (3.6) | +7.5 s (9.0) |
| `RETRY_BITS` | `operating` | -0.3% (1.4) | +1.0 s (0.0) | +1.4% (1.4) | -1.0 s (0.0) |
| `RETRY_BITS` | `hardware` | +1.1% (0.3) | +2.0 s (4.0) | +0.7% (1.2) | +3.0 s (2.0) |
| `COMMAND_BITS` | `operating` | +0.1% (1.1) | 0 | +0.5% (0.5) | 0 |
| `COMMAND_BITS` | `irregular` | -0.1% (0.3) | 0 | +2.7% (0.6) | +0.5 s (1.0) |
| `IGNORED_LOSS` | `operating` | +0.0% (0.6) | 0 | +0.2% (0.7) | 0 |
| `IGNORED_LOSS` | `irregular` | +0.3% (0.3) | +0.5 s (1.0) | +0.9% (1.8) | 0 |
| `PERIODIC_FAILURE_SHARE` | `storm` | +0.2% (0.4) | 0 | +0.5% (0.8) | 0 |
| `PERIODIC_FAILURE_SHARE` | `irregular` | +0.6% (1.3) | +0.0 s (2.0) | -1.0% (0.9) | +0.5 s (1.0) |
| `GRANTED_FAILURE_SHARE` | `narrow` | -0.1% (0.9) | -3.0 s (4.0) | +0.5% (0.1) | +15.0 s (16.0) |
| `GRANTED_FAILURE_SHARE` | `outages` | +0.0% (3.8) | -4.5 s (7.0) | +6.4% (4.9) | +10.5 s (1.0) |
| `REVIEW_SECONDS` | `irregular` | -0.6% (0.7) | 0 | +0.3% (0.8) | 0 |
| `REVIEW_SECONDS` | `lossy` | -0.5% (0.8) | 0 | -0.0% (0.3) | 0 |
| `MIN_RATE_ROWS` | `operating` | +0.2% (0.6) | 0 | +0.3% (0.8) | 0 |
| `SMALL_SAMPLE_ROWS` | `storm` | +0.1% (0.4) | 0 | +0.7% (1.2) | 0 |
| `SMALL_SAMPLE_ROWS` | `narrow` | +0.0% (1.6) | +6.5 s (13.0) | +0.1% (0.7) | +7.0 s (8.0) |
| `UNTRIED_RATE_COMMANDS` | `storm` | -0.1% (0.2) | 0 | +0.4% (0.0) | 0 |
| `UNTRIED_RATE_COMMANDS` | `narrow` | 0 | 0 | 0 | 0 |
| `OUTDATED_MODEL_SECONDS` | `storm` | +0.0% (0.1) | 0 | +0.2% (0.4) | 0 |
| `OUTDATED_MODEL_SECONDS` | `narrow` | 0 | 0 | 0 | 0 |
| `SEARCH_BITS_PER_SYMBOL` | `narrow` | -0.4% (1.4) | +8.0 s (10.0) | -0.0% (0.2) | +1.5 s (3.0) |
| `SEARCH_BITS_PER_SYMBOL` | `outages` | +0.3% (0.0) | +2.5 s (7.0) | -0.0% (3.7) | +9.5 s (5.0) |
| `DEMAND_SPREAD` | `operating` | -0.4% (0.8) | +0.5 s (1.0) | +1.4% (1.0) | -1.0 s (0.0) |
| `DEMAND_SPREAD` | `irregular` | -0.3% (0.8) | 0 | +0.9% (1.0) | 0 |
| `INCREMENT_DEVIATIONS` | `storm` | -0.2% (0.2) | 0 | +1.1% (0.2) | 0 |
| `INCREMENT_DEVIATIONS` | `irregular` | -0.1% (1.7) | -0.5 s (1.0) | -0.2% (2.0) | -0.5 s (1.0) |
| `INCREMENT_STEP_BITS` | `irregular` | -0.2% (0.9) | 0 | -0.0% (2.9) | +2.0 s (4.0) |
| `INCREMENT_STEP_BITS` | `earthquake` | -1.1% (0.2) | -3.5 s (11.0) | -0.5% (0.8) | +0.5 s (5.0) |
| `FIXED_SIZE_PENALTY` | `split` | -0.2% (0.3) | 0 | -0.2% (0.3) | 0 |
| `FIXED_SIZE_PENALTY` | `quiet` | 0 | 0 | 0 | 0 |

## CPU
On a sampled profile of `operating` after its cold start, the collector took 5.1 s against 3.7 s in 0.1.0. Not examining blocks that have a periodic slot, and three smaller changes, gave 4.5 s with the same packet counts and bits. The rest of the profile is flat: the events between the three parts cost interpreter time for every block. One kernel call per tick was not built.
