from hypothesis import given
from hypothesis import strategies as st

from rokstad.protocol.records import LinkSummary, TimeErrorRange
from rokstad.storage.summary import merge_records

RANGES = st.builds(
    TimeErrorRange, st.just(0), st.integers(0, 20), st.integers(0, 20), st.integers(1, 3)
)


@given(st.lists(RANGES, max_size=8))
def test_merge_keeps_the_greatest_error_of_each_second_in_any_order(records):
    forward, backward, expected = LinkSummary(), LinkSummary(), {}
    merge_records(forward, records)
    merge_records(backward, records[::-1])
    for each in sorted(records, key=lambda each: each.time_error):
        expected |= dict.fromkeys(range(each.start, each.end), each.time_error)
    merged = forward.time_errors.get(0, ())
    actual = [
        (second, each.time_error) for each in merged for second in range(each.start, each.end)
    ]
    assert actual == sorted(expected.items())
    assert forward == backward
