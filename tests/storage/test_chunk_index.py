import random

from rokstad.protocol.records import ChunkHeader
from rokstad.storage.chunk_index import PERIOD_SECONDS, ChunkIndex, decode_headers


def test_index_has_the_longest_chunk_of_each_key_in_any_period():
    rng, index, expected, dropped_ids = random.Random(1), ChunkIndex(), {}, []
    for first_id in range(0, 600, 3):
        rows = []
        for row_id in range(first_id, first_id + 3):
            times = (rng.uniform(0, 5 * PERIOD_SECONDS),) * 2
            header = ChunkHeader(f"k{rng.randrange(30)}", 0, rng.randrange(20), times, times)
            rows.append((row_id, header))
            if header.key not in expected or expected[header.key][1].end <= header.end:
                expected[header.key] = rows[-1]
        dropped_ids += index.add_rows(rows)
        if rng.random() < 0.3:
            dropped_ids += index.remove_headers([header])
            expected = {key: row for key, row in expected.items() if row[1] != header}
        headers = [each for data in index.periods.values() for each in decode_headers(data)]
        assert {each.key: index.find_row(each.key) for each in headers} == expected
        assert sorted(dropped_ids + index.list_row_ids()) == list(range(first_id + 3))
    assert index.find_row("k") is None
