# L6: a continued query had holes

**Found by.** A model that tested the clients.

**Symptom.** An export without `--end` failed over near a whole hour, and exited 0 with holes in 63
of 96 series.

**Cause.** The continuation planned anew, and assumed that each series had been delivered up to the
hour of the last row. A series that had ended earlier, and had grown since, resumed after a hole.
The same holds with an `end` that a series has not reached, for an incomplete last interval of an
aggregate, and for rows that expire in between.

**Rejected.** Pinning one `end` in the client: series end at different seconds. Sending the number
of received rows: it only detects the change, so live exports would fail in their last hour, and it
fails with `state`. Accepting the last row alone where `end` is in the past: a sensor can catch up
between the two requests.

**Fix.** Every result has a snapshot, the packed start and end of each installation. A continuation
returns exactly those rows, or 409. Without a snapshot it is refused unless the last row determines
the rest. The snapshot is in the Arrow schema, and in a header if it has at most 3 KiB. Measured
sizes: 2,378 bytes for 1,000 series with random starts and ends within a minute, and 1,434 for
60,000 equal ones.

**Cost.** Programs that continue several sensors' hours, or aggregates, over plain HTTP must send
`snapshot`. A CSV or JSON result of thousands of growing series has no snapshot, and must be
repeated or read as Arrow.

**Tests.** `tests/delivery/test_continuation.py`, and
`test_result_continues_only_with_its_snapshot`, which failed before. The script exits 0.
