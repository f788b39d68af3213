# Each feature through each interface

## Problem
The features since `5d861fb` had been timed one at a time, mostly through the Python client and at the size that they were built for.

## Method
`python -m benchmarks.interfaces --sensors N` has a dam of N gauges with a year of daily entries, a calibrated sensor for each, up to 1,900
limits, and N idle radio sensors. One node serves them all, so ten times a dam is also about twenty times a node's share. The values are
random in each run. The times are single runs on four shared cores, at a load average of 25 to 60, and differ by up to 30% between runs.
Each cell is in seconds, at `540c16ed` and then after the changes below. `5d861fb` has no load, entry, formula, extremes or cluster backup.

| Call | 10 gauges | 2,500 | 25,000 |
|---|---|---|---|
| `import rokstad.client` | 1.4 → 0.47 | 1.3 → 0.55 | 1.2 → 0.42 |
| `rokstad cluster add-sensors` | 1.4 → 0.98 | 1.7 → 1.3 | 3.6 → 2.7 |
| `rokstad instrument edit` | 1.3 → 0.61 | 1.9 → 0.98 | 4.1 → 4.1 |
| `rokstad load` | 1.6 → 0.81 | 4.6 → 3.5 | 53 → 53 |
| `rokstad load`, repeated | 1.6 → 0.88 | 5.4 → 4.7 | 42 → 42 |
| `rokstad import` | 1.2 → 0.81 | 2.6 → 2.6 | 29 → 32 |
| `rokstad entry add` | 1.1 → 0.70 | 1.5 → 0.71 | 1.5 → 0.61 |
| `client.add_reading` | 0.02 → 0.02 | 0.03 → 0.02 | 0.03 → 0.02 |
| `rokstad formula import` | 1.4 → 0.71 | 2.7 → 1.8 | 11 → 10 |
| `rokstad formula set` | 1.3 → 0.74 | 2.0 → 0.98 | 6.3 → 3.5 |
| `client.set_formula` | 0.03 → 0.05 | 0.37 → 0.41 | 4.1 → 2.7 |
| `rokstad alarm rule import` | 1.3 → 0.91 | 3.7 → 2.9 | 9.1 → 7.0 |
| `rokstad alarm rule set` | 1.4 → 0.54 | 2.4 → 2.1 | 6.2 → 5.9 |
| `rokstad annotation note` | 1.6 → 0.52 | 1.2 → 0.70 | 1.3 → 0.84 |
| `rokstad --help` | 0.57 → 0.43 | 0.77 → 0.48 | 0.52 → 0.50 |
| `rokstad status` | 1.1 → 0.60 | 1.6 → 0.57 | 1.6 → 0.97 |
| `rokstad instrument list` | 1.4 → 0.66 | 1.6 → 1.0 | 7.7 → 3.6 |
| `rokstad formula list` | 1.4 → 0.66 | 1.6 → 0.83 | 2.1 → 2.0 |
| `rokstad formula history` | 1.3 → 0.52 | 1.4 → 0.72 | 2.3 → 1.5 |
| `rokstad loads list` | 1.3 → 0.69 | 1.4 → 0.52 | 1.2 → 0.69 |
| `rokstad alarm list` | 1.4 → 0.63 | 1.4 → 0.59 | 1.5 → 0.62 |
| `rokstad alarm rule list` | 1.5 → 0.63 | 1.4 → 0.77 | 2.0 → 0.63 |
| `rokstad entry list` | 1.5 → 0.54 | 1.6 → 0.54 | 1.4 → 0.45 |
| `rokstad extremes` | 1.6 → 0.60 | 5.2 → 3.5 | 7.1, partial → 33 |
| `rokstad export`, one sensor | 1.7 → 0.83 | 1.6 → 1.2 | 2.2 → 1.0 |
| `rokstad export`, CSV | 1.8 → 1.0 | 4.6 → 3.6 | 28 → 23 |
| `rokstad export`, monthly | 1.5 → 0.80 | 4.0 → 3.0 | 25 → 19 |
| `rokstad export` | 1.3 → 0.95 | 2.5 → 1.7 | 8.3 → 7.2 |
| `rokstad report` | 1.6 → 0.67 | 6.0 → 4.2 | 33 → 27 |
| `GET cluster` | 0.01 → 0.02 | 0.03 → 0.03 | 0.14 → 0.16 |
| `GET sensors` | 0.01 → 0.01 | 0.35 → 0.33 | 3.1 → 2.4 |
| `GET installations` | 0.00 → 0.00 | 0.13 → 0.09 | 0.82 → 0.78 |
| `GET formulas` | 0.00 → 0.00 | 0.10 → 0.06 | 0.68 → 0.65 |
| `GET latest` | 0.02 → 0.02 | 0.41 → 0.33 | 3.0 → 2.9 |
| `GET loads` | 0.01 → 0.01 | 0.01 → 0.02 | 0.07 → 0.11 |
| `GET extremes` | 0.03 → 0.03 | 3.9 → 2.6 | fails → 24 |
| `GET readings` | 0.05 → 0.04 | 2.9 → 3.0 | 29 → 25 |
| `GET readings`, monthly | 0.03 → 0.02 | 2.5 → 2.1 | 22 → 18 |
| `client.get_sensors` | 0.02 → 0.01 | 0.40 → 0.50 | 4.1 → 3.7 |
| `client.get_installations` | 0.00 → 0.00 | 0.28 → 0.30 | 1.7 → 1.5 |
| `client.get_formulas` | 0.00 → 0.00 | 0.06 → 0.10 | 0.79 → 1.0 |
| `client.get_latest` | 0.01 → 0.01 | 0.28 → 0.44 | 3.0 → 2.9 |
| `client.get_extremes` | 0.03 → 0.02 | 3.5 → 3.2 | fails → 25 |
| `client.read_readings`, one | 0.01 → 0.01 | 0.02 → 0.01 | 0.02 → 0.01 |
| `client.read_readings` | 0.02 → 0.02 | 2.1 → 2.0 | 18 → 17 |
| `client.read_readings`, monthly | 0.02 → 0.02 | 2.5 → 1.9 | 31 → 17 |
| `rokstad cluster backup` | 1.5 → 1.1 | 1.5 → 1.2 | 4.0 → 3.0 |
| `rokstad cluster verify-backup` | 1.3 → 1.1 | 1.8 → 0.92 | 2.4 → 1.3 |
| Dashboard dam/dam | 1.6 → 1.7 | 3.0 → 2.5 | 7.9 → 9.6 |
| Dashboard entry/dam | 0.08 → 0.13 | 1.4 → 0.91 | 5.9 → 5.6 |
| Dashboard extremes/dam | 0.15 → 0.16 | 1.9 → 1.8 | 11 → 12 |
| Dashboard sensor/P-1-kPa | 0.26 → 0.28 | 0.33 → 0.43 | 0.98 → 0.72 |
| Dashboard rules | 0.07 → 0.06 | 0.13 → 0.15 | 0.34 → 0.34 |
| Dashboard fleet | 0.07 → 0.07 | 0.07 → 0.15 | 0.36 → 0.21 |

With ten years in place of one, at 2,500 gauges, the load takes 9.6 s, the export as CSV 7.1 s, the extremes 4.6 s and the report 4.2 s.
A command's memory is 90 to 550 MiB, and 1.1 GiB for the widest file. The node has 0.4, 0.7 and 1.5 GiB at the three sizes.

## Changes, worst gap first

| Gap | Cause | Change | Gain by itself |
|---|---|---|---|
| Extremes of 25,000 gauges failed with 503. The command and the dashboard, which accept a partial answer, listed links as unavailable. | All of a node's links shared one request with a timeout of 3 s, and a retry began again. A radio dam on one node already took 0.6 s of that. | An owner gets about 4,096 sensors at a time, and 1,024 for extremes. Answered links are kept, and count as progress. The client waits 600 s instead of 20. | A complete answer |
| Every command took over a second | The array types imported Numba, the register's views the store, and a constant of `delivery.batches` made Arrow import pandas. | Numba is imported by the first kernel, and the packed rows by the first query. The exit skips its collections. | Imports of `status`: 0.85 to 0.41 s. 199 to 88 MiB. |
| A dam's year, daily | Pages of 256 sensors cut links of 300, so most links were read twice, and each read opens four tier sets. | A link's aggregates stay in one read if they fit in two pages. | 0.91 to 0.72 and 0.76 s |
| A restore left the store idle | Both active periods could be waiting for their owners' sync. | Four periods and 24 segments at a time | See below |
| Aggregates of short entered series | About 40 NumPy calls per sensor | One aggregation for 20,000 entries, and no division of a single piece | Together, 2.8 to 1.9 s of the node's CPU for the monthly export of 2,500 gauges |
| A file without line breaks, or of millions of rules, was held in memory | `readlines`, and a list of all rows | Refused at 16 Mi characters in a line, and at row 2,001 | |

## History

The queries are `benchmarks.history.queries` on an idle 32-core machine, with a new seed, in three alternating runs of each commit. The final one is `a06018f9`. One node has a
year of 17 links, which share 6.7 GB of segments through hard links, and ten years of 32 sensors. The figures of `5d861fb` are those of [304](304-ten-years.md), and were not measured again.

| Measure | `5d861fb` | `540c16ed` | Final | Target |
|---|---|---|---|---|
| A dam's year, daily: six medians of five | 165 s | 0.95, 0.97, 0.97, 1.01, 1.10, 1.16 s | 0.75, 0.77, 0.78, 0.83, **0.94, 1.08** s; slowest call 1.24 | 0.8 s |
| The same with a cold cache | | | 0.90 to 1.21 s | 3 s |
| A sensor's ten years as 1,000 points: three medians of 40 | 0.65 to 1.0 s | 37, 37, 45 ms; slowest 106 | 40, 41, **54** ms; slowest 114 | 50 ms |
| The same beside eight queries of a link's year, of five kinds, once | 7 to 17 s | | 54 to 174 ms; slowest **267** | 200 ms |
| A sensor's year, raw | 5.3 to 7.0 s | 0.83, 0.86, 0.91 s | 0.86, 0.89, **0.95** s; slowest 1.25 | 0.9 s |
| A dam's yearly report | 187 s | | 2.0 s | 10 s |

The others ran on the four shared cores, with three nodes.

| Measure | `5d861fb` | Before | Final | Target |
|---|---|---|---|---|
| Rebuilding 2.1 GB at 1 Gbit/s under live load, once | 6.6 MB/s | | 121 MB/s, or 7.3 h for ten years (extrapolated) | 95 MB/s |
| The same with 117 gaps per sensor | 0.3 MB/s | | 119 MB/s | Within 20% |
| From the start of a restore until the newest hour is served | Impossible | 8 to 10 s | 8 to 9 s | 10 minutes |
| Restoring 1.5 GB from a store of 123 MB/s, alternately | Impossible | 70, 72 MB/s | **65, 76, 88** MB/s | 98 MB/s |

The restore's gain is within the noise: in these runs other work kept the four cores 75 to 100% busy. Earlier, with less of it, two periods gave 74 and 78 MB/s, and four gave 90,
with the store at 108 to 124 MB/s in ten consecutive seconds. A long restore should approach that rate, but that is an extrapolation.

On the deep archive and the shared cores, a dam's year takes 1.2, 1.9 and 2.3 s as plain HTTP in Arrow, CSV and JSON, its extremes 1.6 to 2.9 s, and the dashboard's plot of a year or of ten 0.2 s.

`import rokstad.client` takes 0.38 to 0.42 s and 78 MiB, against 0.49 to 0.54 s and 123 MiB at `5d861fb`. `rokstad --help` takes 0.30 s against 0.56 to 0.60.
`rokstad demo --seconds 60` passes outside the checkout, from a wheel and from a `git+file://` URL, in 133 to 141 s with the compilation of its kernels.

## Wrong guesses
- **The 2.2 s of `rokstad load`** were half the measurement's fault. The environment had `PYTHONDONTWRITEBYTECODE` and no compiled packages,
  so pandas took 1.0 s instead of 0.17. `make install` compiles them. Every figure here is with bytecode.
- **The dam's year.** I expected page faults and the GIL. Pages of half the size, which stay below the allocator's threshold, took 1.3 s instead of 0.96. A higher
  threshold, a switch interval of 5 ms and a single reading thread changed nothing beyond the noise. Pages of twice the size took 0.70 to 0.80 s, which showed the cost per read.
  They would also double the memory of hourly queries, so only links are kept whole.
- **The restore's 60%** is no steady rate. A store of 400 Mbit/s was busy in every second with two periods. The last period's copy and the final comparison take 3 s, however long the history.

## Users' files and text
Logger files (TOA5, wide and long CSV), `sensors.csv`, limits, formulas, `scenario.toml` and `client.toml` were each rewritten in 24 to 76 ways, as spreadsheets and editors save them: 438 files.
None gave a wrong number, and each refusal names its cause. An attribute's name keeps its letter case, so a heading `g` does not define `G`, and the formula that needs it is refused.
`node.toml` and the files of devices and edges were not tried.

Ids, dams, links, kinds, units, descriptions, attributes, reasons, notes and comments were set to a text with markup, a spreadsheet formula, template syntax, a terminal escape and a
header line. It stayed text in 13 dashboard pages with their plots, the report, two CSV dialects, the alarm log, an email's headers, the metrics and the commands. The exception was a table's title in `entry add`, which is fixed.

## What remains
- **A change of the register or of a rule costs the whole register:** 2.5 to 6 s of CPU with 75,000 sensors, and the event loop stalls for up to 1.1 s. Alarm workers that evaluate
  unchanged links again take 37% of it, and those are spread over a real cluster. The formula index (20%), raw limits (15%) and the decoding of the inventory (10%) are the next.
- **An entered sensor costs 0.2 to 0.5 ms per query,** however few its rows. It is linear, and needs a reader that takes many sensors at once.
- **A CSV file of over 5,000 columns** is slower per value: 3 µs at 25,000, against 0.7. A block of 8 MB then has 45 rows. Blocks of 32 MB halve that, but
  every file would pay for their memory, and no logger or spreadsheet writes such a file. Joining a chunk's arrays gained nothing.
- **`export`** still imports Numba, and pandas where that is installed, through the modules that build rows.
- **An HTTP/1.0 client that half-closes** still gets a reset. The TLS transport of asyncio has no half-closed state, so a large response ends there in any case, and only the reset shows that it is incomplete.
  A duplicate of the socket would save just the responses that are already buffered whole.
