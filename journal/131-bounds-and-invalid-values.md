# Error bounds, invalid values and flags

Times are CPU times of one process on a shared 2-core machine, the best of two to ten repetitions, for 8 sensors over ten sealed days. They varied by up to a factor of two with its load.

## Where a reading's bound is kept
A bound in every block would change the record format, the log and repair. The tag must cover the bound anyway, so a new bound needs new provisioning. It is therefore a field of the installation, which the configuration's validation keeps constant.

The step is 1.998 bounds, computed as a ratio of integers from the bound's decimal text. For 0.05 that is 999/10000, as before. Multiplying by a float step would print many values with 17 digits.

The archive must stay readable without the inventory, so it has a column `error_bound`. Timed alone and alternately, it costs 9 ns per reading and write, and 0.006 bytes per reading with 8 sensors in a tile. Nulls for the default bound were built, saved under 3 ns, and were dropped.

## Invalid values
Comparing reconstructed values with the limits marks a valid sample at the limit as invalid half of the time. The limits pass through the quantizer instead.

| Aggregates | Assessment |
|---|---|
| Leave invalid values out of the stored rollups | An edited limit or a flag would need a rewrite of the archive, and so would everything that 0.1.0 sealed. |
| **Decide per stored rollup from its minimum and maximum** | Chosen. Wholly valid and wholly invalid rollups are used as they are, and mixed ones are read from symbols. |

That costs 220 ns per rollup against 211 before. A sensor that mixes valid and invalid values in every five minutes is aggregated at the speed of its symbols.

Calendar intervals replaced the division by `step` with a search in an array of edges: 61 against 47 ns per reading for a step of 60 s, and no change where rollups apply.

The column `is_invalid` makes a JSON row 19 bytes longer. Building and encoding a row takes 145 against 126 ns in JSON, and 105 against 85 ns in Parquet. Streams therefore have it only on request.

## Where flags and the register are kept
A note on a dam belongs to no link, and a sensor can change links, so flags and notes are one document of the configuration. The node that plans a query sends the flagged ranges with each page, so one result uses one version. The price is a limit of 2 MiB. The register's log is part of the inventory, which has no such limit.

## Single readings ahead of the blocks
Newest and critical readings are blocks of one second. Storage needed no change. The stream cache did: such blocks evicted the three cached ones, and one at a stream's position left it inside the next block. Both caused disk reads.

A long backlog fragments the summary. With 360 single readings for each of 300 sensors it has 1.2 MB and takes 18 ms to decode. A poll takes 4.5 ms, and the quorum coverage of five replicas 360 ms. The fragments merge as the backlog arrives.
