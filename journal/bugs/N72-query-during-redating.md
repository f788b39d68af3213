# N72: a query that overlapped a redating returned false `lost` rows

Found by a model that tested clients' histories. 57 of 122 results had `lost` rows that a later query had as `ok`.

## Cause

The spans came from the inventory at the query's start, but each page was read with the current one. After a redating,
the old installation's span lay beyond its end, where a gap is `lost`.

## Fix

A page's request has the installations from which it was planned, so a result reflects one inventory.

That alone would have made the gaps after a redated end `undecoded` in a query by address, because `select_device`
cleared `is_end_redated`. It now keeps that field, and returns a `SelectedDevice`.

## Test

`test_query_keeps_the_inventory_of_its_plan_during_a_redating` in `tests/delivery/test_outdated_owner.py`.
