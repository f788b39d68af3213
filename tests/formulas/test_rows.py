"""The register's pieces, the matching in time, and the inversion of limits."""

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.codec.quantizer import MISSING, quantize_values
from rokstad.delivery import batches
from rokstad.errors import InvalidInputError
from rokstad.formulas.inversion import invert_limit
from rokstad.formulas.register import FormulaIndex, parse_attribute
from rokstad.formulas.rows import (
    INVALID,
    LOST,
    NO_READING,
    OK,
    UNDECODED,
    Rows,
    compute_many,
    compute_rows,
    convert_symbols,
)
from rokstad.protocol.inventory import Formula, SensorInfo, assign_addresses, group_by_link
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND


def create_gauge(sensor_id, **fields):
    return SensorInfo(sensor_id, "dam", "link", "gauge", **fields)


def create_computed(sensor_id, *formulas, **fields):
    formulas = tuple(Formula(each) if isinstance(each, str) else each for each in formulas)
    return SensorInfo(sensor_id, "dam", "no-radio:dam", "computed", formulas=formulas, **fields)


def build_index(*sensors):
    return FormulaIndex(group_by_link(assign_addresses(sensors)))


def list_pieces(*sensors):
    index = build_index(*sensors)
    return index.list_pieces(index.find_chain(sensors[-1].sensor_id)[0])


def create_rows(seconds, values):
    return Rows(np.array(seconds), np.array(values, float), 0.05, np.zeros(len(seconds), np.int8))


def test_pieces_follow_dates_installations_and_their_attributes():
    pieces = list_pieces(
        create_gauge("P", valid_until=200, attributes=(("Gauge factor (kPa)", "0,5"),)),
        create_gauge("P", valid_from=200, valid_until=400, attributes=(("Gauge_factor", "4"),)),
        create_gauge("P", valid_from=400, valid_until=500),
        create_computed(
            "kPa",
            Formula('Gauge_factor * "P"', 100, (("Gauge_factor", "P"),)),
            Formula('"P".Gauge_factor * ("P" - R0)', 300, (("R0", 7.0),)),
        ),
    )
    summaries = [(*each[:2], each.inputs[0].sensor.sensor_id, each.constants) for each in pieces]
    assert summaries[:4] == [
        (MIN_SECOND, 100, "kPa", ()),
        (100, 200, "P", (0.5,)),
        (200, 300, "P", (4.0,)),
        (300, 400, "P", (4.0, 7.0)),
    ]
    assert [each.inputs[0].sensor.address for each in pieces[1:]] == [0, 1, 1, 2]
    rows = compute_rows(pieces[4], [create_rows([400], [1])], 400, 500)
    assert rows.states.tolist() == [INVALID]


def test_computed_inputs_are_inlined_with_their_valid_range():
    sensors = (
        create_gauge("a"),
        create_gauge("b"),
        create_computed("double", '2 * "b"', valid_max=10),
        create_computed("total", '"a" - "double" / 4 + "b"'),
    )
    [piece] = list_pieces(*sensors)
    assert [each.sensor.sensor_id for each in piece.inputs] == ["a", "b"]
    assert (piece.start, piece.end) == (MIN_SECOND, MAX_SECOND)
    inputs = [create_rows([0, 1], [1, 1]), create_rows([0, 1], [4, 6])]
    rows = compute_rows(piece, inputs, 0, 2)
    assert (rows.values[0], rows.states.tolist()) == (3, [OK, INVALID])
    dependants = build_index(*sensors).list_dependants("b")
    assert sorted(each.sensor_id for each in dependants) == ["double", "total"]


@pytest.mark.parametrize(
    ("sensors", "message"),
    [
        ([create_computed("a", '"a" + 1')], "cycle 'a' -> 'a'"),
        ([create_computed("b", '"a"'), create_computed("a", '"b"')], "cycle 'a' -> 'b' -> 'a'"),
        ([create_computed(f"c{i}", f'"c{i - 1}"') for i in range(1, 2000)], "at most 16 deep"),
        (
            [
                create_computed(f"c{i}", f'"c{i - 1}" * "c{i - 1}" * "c{i - 1}"')
                for i in range(1, 16)
            ],
            "4000 operands",
        ),
    ],
)
def test_cycles_and_excessive_sizes_are_refused(sensors, message):
    index = build_index(create_gauge("c0"), *sensors)
    with pytest.raises(InvalidInputError, match=message):
        index.validate_sensor(index.computed[-1])


@pytest.mark.parametrize(
    ("text", "expected"),
    [("0,0291", 0.0291), ("-1.5e-7", -1.5e-7), ("8712,5", 8712.5), ("8,712", None), ("inf", None)],
)
def test_attribute_numbers(text, expected):
    assert (
        math.isnan(parse_attribute(text)) if expected is None else parse_attribute(text) == expected
    )


def test_faults_of_an_input_become_states():
    sensor = create_gauge("a", valid_max=100)
    symbols = quantize_values(np.array([1, -9999, 101, -np.inf, 2, 0, 0, 0]))
    symbols[5:] = MISSING, batches.UNDECODED, batches.LOST
    rows = convert_symbols(sensor, np.arange(8), symbols, [(4, 6)])
    assert rows.states.tolist() == [OK, *[INVALID] * 4, NO_READING, UNDECODED, LOST]
    assert np.isnan(rows.values[1:]).all()


@st.composite
def draw_series(draw):
    """Return a sampling interval, and the state of each row by second."""
    interval = draw(st.sampled_from([1, 1, 4, 9]))
    seconds = draw(st.just(range(-10, 30)) | st.sets(st.integers(-10, 29)))
    states = st.sampled_from([OK, OK, OK, NO_READING, NO_READING, INVALID, LOST, UNDECODED])
    return interval, {second: draw(states) for second in sorted(seconds)}


def match_second(series, max_age, second):
    """Return the state of one computed row, and the seconds of the samples that it uses."""
    states, used = [], []
    for interval, rows in series:
        limit = interval - 1 if max_age is None else max_age
        candidates = [
            each
            for each, state in rows.items()
            if 0 <= second - each <= limit and (state != NO_READING or interval == 1)
        ]
        states.append(rows[max(candidates)] if candidates else NO_READING)
        used.append(max(candidates, default=0))
    if all(rows.get(second, NO_READING) == NO_READING for _, rows in series):
        return NO_READING, used
    return next(s for s in (UNDECODED, LOST, INVALID, NO_READING, OK) if s in states), used


@settings(deadline=None, derandomize=True, max_examples=300)
@given(st.lists(draw_series(), min_size=1, max_size=3), st.sampled_from([None, 0, 5]))
def test_matching_follows_the_rule(series, max_age):
    gauges = [create_gauge(str(i), interval_seconds=each[0]) for i, each in enumerate(series)]
    text = " + ".join(f'{100**index} * "{index}"' for index in range(len(series)))
    [piece] = list_pieces(*gauges, create_computed("sum", Formula(text, max_age=max_age)))
    inputs = []
    for _, rows in series:
        seconds, states = np.array(list(rows), np.int64), np.array(list(rows.values()), np.int8)
        inputs.append(Rows(seconds, np.where(states == OK, seconds, np.nan), 0.0, states))

    result = compute_rows(piece, inputs, 0, 25)

    expected_seconds = sorted({each for _, rows in series for each in rows if 0 <= each < 25})
    assert result.seconds.tolist() == expected_seconds
    for second, value, state in zip(result.seconds, result.values, result.states, strict=True):
        expected_state, used = match_second(series, max_age, second)
        assert state == expected_state
        expected = sum(100**index * each for index, each in enumerate(used))
        assert value == expected if state == OK else np.isnan(value)
    other = piece._replace(constants=tuple(2 * each for each in piece.constants))
    parts = compute_many([(piece, inputs, 0, 7), (other, inputs, 0, 25), (piece, inputs, 7, 25)])
    np.testing.assert_array_equal(parts[1].values, 2 * result.values)
    for column in ("seconds", "values", "states"):
        joined = np.concatenate([getattr(each, column) for each in parts[::2]])
        np.testing.assert_array_equal(joined, getattr(result, column))


_POLYNOMIAL = '-2.9e-7 * "P" ^ 2 - 0.1749 * "P" + 1612.3'


@pytest.mark.parametrize(
    ("text", "fields", "limit", "is_upper", "near", "expected"),
    [
        ('0.5 * ("P" - 100)', {}, 20, True, 0, (140, True)),
        ('-0.5 * ("P" - 100)', {}, 20, True, 0, (60, False)),
        ('-0.5 * ("P" - 100)', {}, -20, False, 0, (140, True)),
        (_POLYNOMIAL, {}, 373.79, True, 0, (7000, False)),
        ('4 * max("P" - 2, 0) ^ 2.5', {}, 128, True, 0, (6, True)),
        ('"P" ^ 2 / 1000', {}, 9000, True, 2900, (3000, True)),
        ('"P" ^ 2 / 1000', {"valid_min": 0}, 9000, True, 0, (3000, True)),
        ('abs("P")', {}, 5, True, 0.3, None),
        ('sin("P")', {"valid_min": 0, "valid_max": 4}, 0.5, True, 0.5, None),
        ('1 / ("P" - 0.1)', {}, 0.01, True, 0, None),
        ('2 * "P"', {"valid_max": 10}, 50, True, 0, None),
        ('"P" + "T"', {}, 5, True, 0, None),
    ],
)
def test_inversion(text, fields, limit, is_upper, near, expected):
    sensors = create_gauge("P", **fields), create_gauge("T"), create_computed("c", text)
    [piece] = list_pieces(*sensors)
    result = invert_limit(piece, limit, is_upper=is_upper, near=near)
    assert result == (expected and pytest.approx(expected, rel=1e-8))
