"""Values and bounds against an evaluation in extended precision that shares no code with them."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.formulas.evaluation import compute_values, evaluate_program
from rokstad.formulas.expression import UNARY_FUNCTIONS, parse_expression
from rokstad.formulas.summaries import MEAN_TOLERANCE, summarize_values

_NUMPY_NAMES = {"ln": "log", "asin": "arcsin", "acos": "arccos", "atan": "arctan"}
_BINARY = {
    "({}) + ({})": np.add,
    "({}) - ({})": np.subtract,
    "({}) * ({})": np.multiply,
    "({}) / ({})": np.divide,
    "({}) ^ ({})": np.power,
    "min({}, {})": np.minimum,
    "max({}, {})": np.maximum,
    "hypot({}, {})": np.hypot,
}
_NUMBERS = st.sampled_from([0.0, 1.0, 2.0, 3.0, 4.0, -1.0, -2.0, 0.5, 2.5, -1.5, 0.0291, 87.12])


def apply_function(name, operand):
    function = getattr(np, _NUMPY_NAMES.get(name, name))
    return f"{name}({operand[0]})", lambda inputs: function(operand[1](inputs))


def apply_operator(pattern, left, right, is_swapped):
    if is_swapped:
        left, right = right, left

    def evaluate(inputs):
        x, y = left[1](inputs), right[1](inputs)
        return np.where(np.isnan(x + y), np.nan, _BINARY[pattern](x, y))

    return pattern.format(left[0], right[0]), evaluate


_constants = _NUMBERS.map(lambda number: (repr(number), lambda _: np.longdouble(number)))
_formulas = st.recursive(
    st.sampled_from("abc").map(lambda name: (f'"{name}"', lambda inputs: inputs[name])),
    lambda children: (
        st.builds(apply_function, st.sampled_from(UNARY_FUNCTIONS), children)
        | st.builds(
            apply_operator,
            st.sampled_from(list(_BINARY)),
            children,
            children | _constants,
            st.booleans(),
        )
    ),
    max_leaves=6,
)


def evaluate_text(text, values, bound):
    program, constants, _ = parse_expression(text)
    inputs = [np.array([value], np.float64) for value in values]
    value, error = evaluate_program(program, constants, inputs, [bound] * len(inputs))
    return value[0], error[0]


@settings(max_examples=1500, deadline=None, derandomize=True)
@given(_formulas, st.sampled_from([0.0, 1e-6, 0.05, 1.0]), st.integers(0, 1000))
def test_true_value_is_within_the_bound(formula, bound, seed):
    text, evaluate_exactly = formula
    program, constants, sensor_ids = parse_expression(text)
    generator = np.random.default_rng(seed)
    scales = 10.0 ** generator.integers(-2, 3, (len(sensor_ids), 200))
    readings = list(generator.normal(size=scales.shape).round(1) * scales)
    bounds = [bound] * len(readings)
    values, errors = evaluate_program(program, constants, readings, bounds)

    np.testing.assert_array_equal(compute_values(program, constants, readings, bounds), values)
    np.testing.assert_array_equal(np.isnan(values), np.isnan(errors))
    columns = [np.full(200, each) for each in constants]
    batch_values, batch_errors = evaluate_program(program, columns, readings, bounds)
    np.testing.assert_allclose(batch_values, values, rtol=1e-9, atol=1e-12)
    np.testing.assert_array_equal(np.isnan(batch_errors), np.isnan(errors))
    for _ in range(8):
        offsets = generator.choice([-1, 1, 0, *generator.uniform(-1, 1, 3)], scales.shape)
        samples = np.array(readings, np.longdouble) + offsets * np.longdouble(bound)
        with np.errstate(all="ignore"):
            expected = evaluate_exactly(dict(zip(sensor_ids, samples, strict=True)))
            assert not (np.abs(expected - values) > errors).any()


@settings(max_examples=1500)
@given(_formulas, st.integers(0, 1000))
def test_summary_encloses_the_statistics_of_the_values(formula, seed):
    program, constants, sensor_ids = parse_expression(formula[0])
    generator, shape = np.random.default_rng(seed), (len(sensor_ids), 200, 1)
    spreads = 10.0 ** generator.integers(-4, 1, shape[1:]) * generator.integers(0, 3, shape)
    readings = 2 * generator.normal(size=shape) + spreads * generator.random((*shape[:2], 9)) ** 3
    bounds = [0.01] * len(readings)
    statistics = [
        (each.min(1), each.mean(1).clip(each.min(1), each.max(1)), each.max(1)) for each in readings
    ]
    summary = summarize_values(program, constants, statistics, bounds)

    results = evaluate_program(program, constants, list(readings), bounds)
    values, errors = (each[summary.is_known] for each in results)
    lowest, minimum, mean, maximum, highest = (each[summary.is_known] for each in summary[1:])
    rounding = 1e-9 * (1 + np.abs(values).max(1))
    assert (np.diff([lowest, values.min(1), minimum], axis=0) >= -rounding).all()
    assert (np.diff([maximum, values.max(1), highest], axis=0) >= -rounding).all()
    assert (np.abs(mean - values.mean(1)) <= 1.1 * MEAN_TOLERANCE * errors.max(1) + rounding).all()


@pytest.mark.parametrize("name", UNARY_FUNCTIONS)
def test_narrow_range_has_a_summary(name):
    program, constants, _ = parse_expression(f'{name}("a") * "b" ^ 2.5 / max("a", "b")')
    statistics = [tuple(np.array([[0], [1e-5], [3e-5]]) + offset) for offset in (0.3, 0.9)]
    assert summarize_values(program, constants, statistics, [0.01] * 2).is_known.all()


@pytest.mark.parametrize(
    ("text", "values", "expected_value", "expected_bound"),
    [
        ('0.0291 * ("P" - 8712) + 0.04 * "T"', [9000, 5], 8.5808, 0.05 * (0.0291 + 0.04)),
        ('"a" + "b" + "c"', [1, 2, 3], 6, 0.15),
        ('1380 * "h" ^ 2.5', [1], 1380, 1380 * (1.05**2.5 - 1)),
        ('max("h", 0) ^ 2.5', [-0.01], 0, 0.04**2.5),
        ('"a" / "b"', [1, 2], 0.5, 1.05 / 1.95 - 0.5),
        ('ln(max("a", 1))', [-5], 0, 0),
    ],
)
def test_bound_is_tight(text, values, expected_value, expected_bound):
    expected = expected_value, expected_bound
    assert evaluate_text(text, values, 0.05) == pytest.approx(expected, rel=1e-9, abs=1e-12)


@pytest.mark.parametrize(
    ("text", "value"),
    [
        ('sqrt("a")', -0.01),
        ('"a" ^ 2.5', -0.01),
        ('1 / "a"', 0.04),
        ('"a" ^ -2', 0.04),
        ('ln("a")', 0.04),
        ('tan("a")', 1.55),
        ('asin("a")', 1.01),
        ('exp("a")', 1000),
        ('atan("a" / 0)', 1),
        ('"a" ^ 0', np.nan),
        ('1 ^ "a"', np.nan),
        ('0 * "a"', np.nan),
        ('min("a", 1)', np.nan),
    ],
)
def test_undefined_or_unbounded_value_is_nan(text, value):
    assert np.isnan(evaluate_text(text, [value], 0.05)).all()
