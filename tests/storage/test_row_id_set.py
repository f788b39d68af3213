import random

from rokstad.storage.row_id_set import RowIdSet


def test_batches_return_every_id_once_in_descending_order():
    expected = {*random.Random(0).sample(range(10_000), 3000), *range(2000, 5000), 1 << 50}
    row_ids, listed = RowIdSet(), []
    row_ids.add_ids(expected)
    while row_ids:
        batch = row_ids.list_highest_ids(100, 8)
        row_ids.remove_ids(batch)
        listed += batch
    assert listed == sorted(expected, reverse=True)


def test_batch_ends_at_either_limit():
    row_ids = RowIdSet()
    row_ids.add_ids([1, 5, 6, 1023, 1024, 1025])
    assert row_ids.list_highest_ids(2, 2) == [1025, 1024]
    assert row_ids.list_highest_ids(9, 2) == [1025, 1024, 1023, 6, 5]
