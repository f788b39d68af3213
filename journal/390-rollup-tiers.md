# Tiers above five minutes

## Problem
A dam's year of daily aggregates took 165 s (`304-ten-years.md`). It read 536 million 5-minute rollups from
765 files, in Python per sensor. A gap, a flag or an invalid value sent each affected interval to the readings.

Sealed segments are about to become the unit of repair and backup, so they must not change.

## Options

| Option | Figures | Result |
|---|---|---|
| More tiers inside each segment | A sensor's ten years are 386 files, at about 1 ms each | Rejected: the target is 50 ms, and old segments would need a rewrite |
| SQLite, clustered by sensor | Not built. It gives up the GIL for each row, and one damaged page loses a link's tiers. | Rejected |
| Parquet with Zstandard, in row groups of 1,440 | 3.1 bytes and 64 ns per row. A page costs 15 µs however short it is. | Rejected |
| **The same, delta-encoded and uncompressed** | 3.5 bytes and 14 to 19 ns per row | Chosen |
| Row groups of 720 or 2,880 | 4.0 and 3.3 bytes. A long group makes each unaligned edge cost more. | |
| A 15-minute tier | Computed: a third more bytes, for three times the speed in zones with offsets of 30 or 45 minutes | Not built |

A tier set has a row for every stream and bucket, so a row's position is arithmetic and the footer is never
parsed. Its layout keys streams by a sorted int64 array. The six stored columns of a row group are adjacent,
and `pages.decode_pages` decodes any run of them as one column.

Statistics are integers: symbols for the extremes, and the sum of quantizer indices. So the tiers compress,
and a mean is the same whichever tier or replica gave it. Only intervals with huge values have a float sum.

## Never stale
Invalidating tiers on each backfill would leave a window in which they are wrong. Instead a row proves that it
applies. It has the sum of `hash(end) - hash(start)` over its gaps. The query computes the same for the seconds
that it includes, and uses the row only if they agree. The symbols of a second never change, so that one test
covers backfill, flags, changes of device and blocks that no majority has. Equal counts would not: one bucket
can have an uncommitted second and lack a backfilled one. The chance of a false match is 2^-64 per changed bucket.

A restore can give an address other content. So a tier set also lists its segments, and is unused from the
moment that one of them leaves the catalog. **Whoever replaces segments needs only to give other content another
name.** If names come from content, a tier set stays valid when the same segment is installed again.

Rows are classified by the valid range at the time of writing. Otherwise a logger that writes -9999 once a day
would make each day read its readings. After an edit, only rows with no invalid value and no extreme across a
limit are used, until the set is rebuilt.

The builder is itself a query on a 5-minute grid, so it reuses older sets. A link's year takes about 9 s of CPU
from the segments' rollups, and 9 days with 13 gaps per sensor and day take 5 s, since they need the readings.

`tests/delivery/test_aggregates_against_samples.py` checks all this against the samples. It passed 48 seeds,
and failed for each of five mutations of the kernels and the rule check.

## Gains

On a loaded machine, in CPU time of one thread.

| Change | Query | Before | After |
|---|---|---|---|
| Tiers and kernels | A dam's year, daily | 165 s | 0.81 s |
| Constant columns as one value; no reordering of consecutive links | The same | 0.66 s | 0.52 s |
| One vectorized pass over the full rows of an interval | Ten years by 315,300 s | 59 ms | 32 ms |
| The same | A dam's year by day in Oslo | 2.6 s | 2.2 s |
| Steps of 200,000 rows instead of 64,000, with the next page built ahead | The same, wall time on a node | 3.5 s | 2.3 s |

`docs/queries.md` has the times on an idle machine. There, the second and the last change together did not help a
dam's year in UTC: 0.86 to 0.94 s before (once 1.29), and 0.92 to 0.99 s after, on another VM. Oslo fell from 2.9 to
2.4 s. A node spends 1.25 s of CPU on what one thread does in 0.5 s, plus planning and TLS. My guess is the
handoffs of the GIL between short NumPy calls; one kernel per page on each side is the next thing to try.

## What remains
- **A step that is no multiple of 300 s** reads a page of readings and an index for each edge: 0.4 s for ten years.
- **Local days** read 24 hourly rows each, or 288 with an offset of 30 minutes. Two rows would do, if a tier had
  each UTC day's prefix and suffix at every quarter of an hour.
- **Gaps** cost 3 µs each in Python, on the owner: 2.0 s for a dam with 600,000. `Segment.coverage` is tuples too.
- **The unsealed hour** is read from the log, for each sensor. The benchmark's archive has none.
- The 32 fastest sensors of the field take 0.988 bytes per reading in segments, and so 1.003 with tiers.
  The segments' own rollups, 0.022, are now only the builder's input.
