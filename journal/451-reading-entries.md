# Reading entries

## Method
One process with the real writer, owner and query path and a store on disk, without sockets. One link of 1,024 sensors, on a machine at a load of 35 to 50 on 32 cores, with one run per cell. *One load* is 15 years of hourly values with two decimals, 134 million in all. *Weekly* is 520 loads of a week of all sensors, 89 million.

| Seconds | A Parquet file per part | Blocks of 4,096 rows | And one read at a time |
|---|---|---|---|
| One load: bytes per value | 0.97 | 0.94 | |
| Staging, CPU | 20.8 | 19.6 | |
| Commit | 3.8 | 0.37 | |
| The same load again | 26 | 0.33 | |
| One sensor, raw | 0.015 | 0.012 | 0.016 |
| All sensors' day | 2.0 | 0.73 | 0.56 |
| All sensors' year, daily | 3.1 | **3.6** | 1.2 |
| All sensors, monthly | 11.3 | **16.9** | 8.1 |
| First `latest` | 1.6 | | 0.33 |
| Weekly: one sensor | 0.85 | 0.15 | 0.19 |
| Weekly: all sensors, monthly | Stopped after 5 minutes | | 19 |

The second column also has two other changes: parts are read from their files without the log, which is most of the commit's gain, and a repeated load is not compared unless a correction or withdrawal has followed it.

## Wrong guess
Smaller blocks made the large aggregates slower. The same read took 0.9 s in one thread and 3.6 s in the scheduler's three: NumPy releases the GIL for each call of a few microseconds, and the threads then mostly hand it over. A lock around each step removed that. So entries use one core per node, and more only through more links.

## Order of rows
Radio rows are ordered by hour, then by sensor, because the archive stores them so. For entries that order needs every sensor's part for every hour. They are therefore a prefix of the result, by sensor. A sensor's entries precede its radio readings, so its rows stay in time order, and a continued query can tell from its last row in which half it is.

## What stands in the way
- Decoding costs about 25 ns per value on that machine, up to half of it in Zstandard. A kernel without the GIL would use all three threads. Statistics per block would answer months without decoding.
- Nothing merges loads. A sensor's query costs 0.3 ms per load that has it. The reader caches a window of each load, so that a page's sensors share the decoding. After ten years of daily files of 167 sensors, one sensor takes 0.9 s and all of them monthly 19 s (at a load of 100), against 1.3 s after one load. The fix is a commit that replaces old runs by sorted parts, and keeps the old commits for the audit.
- Commits of up to 1,024 rows are indexed in memory, at 48 bytes per row besides the commit. 26,000 single entries were 79 chunks, and 0.45 s to index after a failover. By arithmetic, hourly writes of 167 sensors would take gigabytes after ten years, and the same fix applies.

[docs/entries.md](../docs/benchmarks.md#loads-and-formulas) has the figures of real nodes.
