# N79: `latest` of a retired sensor showed a reading that no query returned

Found by a model that tested the fix of N74. A sensor returned from an outage while `retire-sensors` waited for etcd.
`latest` kept second 179, a true sample, and queries ended at 174.

## Cause

Since N74, `latest` keeps a newest reading that was stored before the owner learned of the end. Only a block extended
the series beyond that end.

## Fix

Applying the end in `latest` would restore N74. Instead, such a reading extends a retired series as a block does: the
collector requests the seconds up to it, and queries and streams have them. A replaced or moved installation is not
extended. Its successor provides those seconds and the next `latest`, and stored series of earlier releases would get
a gap in place of the successor's rows.

## Test

`test_retired_sensor_is_collected_up_to_its_latest_reading` in `tests/delivery/test_newest_readings.py`.
