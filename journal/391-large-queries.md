# Large queries beside small ones

## Problem
Eight queries of a link's year delayed a plot by 7 to 17 s, and one of them was cut off by a deadline of 10 s
while it was merely queued. A sensor's year of readings took 5.5 s.

## Priority
A sensor's ten years as 1,000 points, while eight clients repeat a query of a link's year. Medians in ms, on a
machine with a load of 40 to 70, where the plot alone took 50 to 60.

| Change | By month | By day in Kathmandu | Hourly CSV | Unaligned |
|---|---|---|---|---|
| Separate pools, on a link of 32 sensors | 248 | 295 | up to 958 | 255 |
| Large threads pause while the small pool has work; wide queries count as large; 300 sensors | 212 | 101 | 333 | 96 |
| They pause for the whole small request, and wide queries are planned on their own threads | 138 | 79 | 232 | 78 |

I expected separate threads to be enough. They share the GIL, and a plot gives it up several hundred times.
A switch interval of 0.3 ms changed nothing in a dam's year. A strict priority would let one polling client stop
all exports, so a pause is followed by a third of its length of work.

By cost, a link's year by month is as small as the plot. It counts as large because nobody pans through it.

## Progress instead of a deadline
A read is a generator of steps. Its sender asks each second for a counter, and gives up after 10 s without a
change. A queued read reports the steps of those before it. A read that nobody asks about stops, so a retry adds
no work. JSON and CSV have no heartbeat toward the consumer, so a proxy's timeout still applies to them.

## Replicas
Only the owner knows which seconds a majority has, so it always plans. It passes a page on only after waiting
50 ms for a thread: a cheap page is quicker on the owner than across sites. On three real nodes, the two other
replicas did 41 to 44% of the CPU work of a link's year by day in Kolkata.

## A sensor's year of readings

| Change | Wall time on a loaded machine |
|---|---|
| Before | 5.5 s |
| The client builds the rows from symbols; constant strings share memory; a lone series has one span per page | 2.7 s |
| One read and one CRC call per 28 tiles | 1.7 s |
| The node forwards the owner's reply unchanged | 1.1 to 1.6 s |
| Pages of 540,000 rows | The client's user time fell from 0.68 to 0.45 s; the node's did not change |

Threads first made it slower: 1.5 s with one, and 2.4 s with four, which had 74,000 context switches. `read`,
`seek` and `zlib.crc32` each release the GIL. Chaining the extents' CRCs into one call left 12,000.

The benchmark repeats one day, so Zstandard shrinks a year to 4 MB. With pages of one day it was 23 MB, which
is the figure for real readings. A page of the archive has four sensors, so three quarters of the decoding is waste.

Plain HTTP does not gain. One sensor's year takes 4.5 s as Arrow, and 19 s as CSV or JSON, whose timestamps are
all distinct. A link's readings as plain Arrow took 7% longer than at `5d861fb` in the closest comparison
(0.59 s against 0.55 s, medians of five), and CSV 5%; single runs of CSV and JSON were up to 20% slower.
