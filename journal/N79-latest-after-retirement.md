# N79: `latest` of a retired sensor shows a reading that no query returns (open)

Found by a model that tested the fix of N74. A sensor returned from an outage while `retire-sensors` waited for etcd.
`latest` kept second 179, a true sample, and queries ended at 174.

## Cause

Since N74, `LinkSource.get_newest_reading` ignores `valid_until`, while `StoredSeries.newest` applies it.

## Status

No fix has been attempted. Applying the end in `latest` restores N74. A fix must instead extend the installation's
backlog to that reading, in the collector, queries and streams together.

## Test

`test_query_has_a_row_for_the_latest_reading_of_a_retired_sensor` in `tests/delivery/test_newest_readings.py`, a strict xfail.
