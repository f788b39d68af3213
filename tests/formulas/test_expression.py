import contextlib
import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rokstad.errors import InvalidInputError
from rokstad.formulas.evaluation import compute_values, is_affine
from rokstad.formulas.expression import Name, list_quoted_ids, parse_expression


def evaluate_text(text, value=0.0):
    program, constants, _ = parse_expression(text)
    return compute_values(program, constants, [np.array([value])], [0.0])[0]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('0.0291 * ("x" - 8712) + 0.04 * "x"', 0.0291 * (3 - 8712) + 0.04 * 3),
        ('1 + "x" ^ 2 * 2', 19),
        ('-"x" ^ 2', -9),
        ('2 ** "x" ^ 2', 512),
        ('12 / "x" / 2 - 1 - 1', 0),
        ("'x' \N{MINUS SIGN} 2 \N{MULTIPLICATION SIGN} \u201cx\u201d", -3),
        ('MAX("x", 1, 5) + min("x", 4) + sum("x", 1, 2) + hypot("x", 4)', 19),
        ('pow("x", 2) + SQRT ("x" + 1) + 08 + .5e1 + 1.', 25),
        ('ln(exp("x")) + log10(1e3) + sin(radians(90)) + degrees(pi)', 187),
    ],
)
def test_precedence_and_spellings(text, expected):
    assert evaluate_text(text, 3.0) == pytest.approx(expected, abs=1e-12)


def test_operands():
    text = 'G * ("P ""7""" - R0) + "T\\n^7".lambda * \'it\'\'s\' + "P ""7""" + in'
    expression = parse_expression(text)
    assert expression.sensor_ids == ('P "7"', "it's")
    assert expression.constants == (Name("G"), Name("R0"), Name("lambda", "T\\n^7"), Name("in"))
    assert list_quoted_ids(text) == ['P "7"', "T\\n^7", "it's", 'P "7"']


def test_formulas_of_one_shape_share_a_program():
    first, second = map(parse_expression, ['2.5*("a"-1)', 'G * ( "b" - 8712 )'])
    assert first.program is second.program


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "1 to 1000"),
        ('"a" +', "operand is missing"),
        ('2 "a"', "character"),
        ('2("a")', "operator is missing"),
        ('G("a" - 1)', r"a product needs \*"),
        ('("a"', "parentheses do not match"),
        ('"a")', "parentheses do not match"),
        ('"a + 1', "quote is not closed"),
        ('log("a")', "ln or log10"),
        ('0,5 * "a"', "decimal point"),
        ('max("a", 0,5)', "decimal point"),
        ('"a", 1', "misplaced"),
        ('sqrt("a", 2)', "expected 1 arg"),
        ('max("a")', "2 or more"),
        ('max(*"a", 1)', "misplaced"),
        ('max(1, **"a")', "misplaced"),
        ('"a" / / 2', "missing"),
        ('1e999 * "a"', "float64"),
        ('__import__("os").system("true")', "functions are"),
        ('"a"[0]', "operators are"),
        ('"a" % 2', "operators are"),
        ("(" * 300 + '"a"' + ")" * 300, "at most 50 deep"),
        ("-" * 990 + '"a"', "at most 50 deep"),
        ("2^" * 490 + '"a"', "at most 50 deep"),
        ('"a"' + "+1" * 600, "1 to 1000"),
        ('"' + "a" * 9000 + '"', "8192 characters"),
    ],
    ids=lambda value: value[:20],
)
def test_invalid_text_is_refused(text, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_expression(text)


def test_long_sum_is_not_deep():
    assert evaluate_text("+".join(['"a"'] * 500), 2.0) == 1000


_TOKENS = [*"+-*/^(),. ", "**", '"a"', "'", "1", "1e3", "x", "max", "sin", "pi", "\0", "\n"]


@given(st.text(max_size=30) | st.lists(st.sampled_from(_TOKENS), max_size=12).map("".join))
def test_any_text_is_parsed_or_refused(text):
    with contextlib.suppress(InvalidInputError):
        program, constants, sensor_ids = parse_expression(text)
        numbers = [each if isinstance(each, float) else math.e for each in constants]
        compute_values(program, numbers, [np.ones(1)] * len(sensor_ids), [0.1] * len(sensor_ids))


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('G * ("a" - R0) / 9.81 + z', True),
        ('-"a" * sqrt(2) ^ 3 + "a"', True),
        ('"a" * "a"', False),
        ('1 / "a"', False),
        ('abs("a")', False),
        ('"a" + "b"', False),
    ],
)
def test_affine_programs(text, expected):
    assert is_affine(parse_expression(text).program) is expected
