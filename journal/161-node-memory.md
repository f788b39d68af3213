# Why a node's memory grew

## Problem
A node with 30,000 sensors and 500 stored links had 838 MiB after 6 minutes, 914 after 52 and 950 after 70 (103).

## What grows
We expected a leak, and found none. We walked the object graph of a real node with 100 sensors 11 times in 100
simulated minutes. From the second walk on it had 4.38 to 4.44 MiB. RSS rose from 345 to 352 MiB before the first
seal, by 11 MiB at it, and then stayed the same.

The log's index grows until its hour is sealed, and the seal then copied its ids. The 70-minute run ended at that
peak. `tracemalloc`, in KiB per stored link of 300 sensors with a rate record in each second:

| Code | 6 minutes | 52 | 63 | Released by the seal | Deleted |
|---|---|---|---|---|---|
| Before | 20 | 78 | 90 | 100 | 37 |
| Metadata ids compressed, released ids in a bitmap | 21 | 57 | 65 | 40 | 37 |

For 500 links, the earlier code's rise is 39 MiB. With the first seal, that explains 50 of the 112 MiB. We did not
find the rest: the run was not repeated, and its collector has been replaced. Free space in malloc's heap, which
rose by 4 MiB on the small node, is a candidate.

`benchmarks.storage_load --links 10` had 273, 273, 281, 283, 286 and 285 MiB after its six seals.

## What is large
The same walk showed 18.6 kB per sensor in the tables of drift surveillance, or 531 MiB at 30,000 sensors. Each
cell had a sum, a count and their quotient. Without the quotient, and with 16-bit counts, they take 9.3 kB.
We did not try float32, since a level can be 2^30 quantization steps. Storing only the 259 long rows that are
analysed, of 672, would save another 4 kB.

The predictor's windows take 9.6 kB per sensor. By this arithmetic, a node with 30,000 sensors exceeds 1 GiB.

## Stalled consumers
One node with 16 hours of 32 sensors, in `arrow`. RSS in MiB without etcd, one run each:

| Code | After three queries | 32 queries stalled | Also 128 streams |
|---|---|---|---|
| Before | 363 | 667 | 906 |
| After | 362 | 536 | 719 |

Three changes were measured together: queries share one prefetch allowance, a query frees a batch once it is
encoded, and the TLS layer buffers 64 instead of 512 KiB. A result of 39 MB took 0.16 to 0.22 s of CPU before,
and 0.19 to 0.26 s after. The throughput of concurrent large queries was not measured.

## Query latency
Reading one sensor's 63 minutes from a log in memory takes 3.1 to 3.5 ms of CPU. The store's own work therefore
does not explain a p99 of 240 to 720 ms in the fleet. That needs a profile under the fleet's load.
