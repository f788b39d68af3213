# N74: `latest` went back when a sensor with a backlog was replaced

Found by a model that tested clients' histories. Its timestamps were 14, 177, 110 and 140.

## Cause

A newest reading can be stored between the choice of an end and its commit. `latest` dropped it once the end applied.

## Fix

`latest` keeps that reading. It still does not extend the series, so streams wait for no further second. The collector
stores no newest reading after an end that it knows.

## Test

`test_latest_keeps_a_reading_that_was_stored_before_an_earlier_end_was_committed` in `tests/delivery/test_newest_readings.py`.
