"""The count of a series' outstanding seconds, against the list of its gaps."""

from hypothesis import given
from hypothesis import strategies as st

from rokstad.collector.coverage import Series
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import LinkSummary

SECONDS = st.integers(0, 60)


@given(st.lists(st.tuples(SECONDS, st.integers(1, 9))), SECONDS, st.none() | SECONDS, SECONDS)
def test_count_equals_the_length_of_the_gaps(ranges, start, valid_until, end):
    sensor = SensorInfo("s", "", "", "", address=0, valid_from=5, valid_until=valid_until)
    summary = LinkSummary(covered={0: [(20, 25)]}, series_starts={0: start})
    series = Series(sensor, summary, [(24, 30)])
    for first, length in ranges:
        series.confirm_range(first, first + length)
    expected = sum(high - low for low, high in series.find_unknown(start, end))
    assert series.count_outstanding(end) == expected
