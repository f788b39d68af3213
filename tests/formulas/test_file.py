import pytest

from rokstad.client.formula_file import read_formula_file
from rokstad.delivery.formula_views import FormulaDefinition
from rokstad.errors import InvalidInputError


def read_text(tmp_path, text, expression=None):
    (path := tmp_path / "formulas.csv").write_text(text)
    return read_formula_file(path, expression)


def test_one_expression_serves_all_rows(tmp_path):
    text = (
        "Calibrations\n\nSensor ID;gauge;G (kPa/digit);R0;From;Unit;Serial no.\n"
        "007 kPa;007;-0,1795;9082;;kPa;1234\n"
        "007 kPa;007;;9071,5;2024-05-01;;1234\n"
    )
    assert read_text(tmp_path, text, "G * ({gauge} - R0)") == (
        [
            FormulaDefinition(
                "007 kPa", 'G * ("007" - R0)', None, {"G": -0.1795, "R0": 9082}, unit="kPa"
            ),
            FormulaDefinition(
                "007 kPa", 'G * ("007" - R0)', "2024-05-01T00:00:00Z", {"R0": 9071.5}
            ),
        ],
        ["Serial no."],
    )


def test_rows_have_their_own_expressions_or_only_constants(tmp_path):
    text = 'sensor_id,expression,max_age,g\nq,"max(""h"", 0) * g",2h,9.81\nr,,,9.8\n'
    assert read_text(tmp_path, text).definitions == [
        FormulaDefinition("q", 'max("h", 0) * g', None, {"g": 9.81}, 7200),
        FormulaDefinition("r", None, None, {"g": 9.8}),
    ]


def test_headings_can_have_another_letter_case(tmp_path):
    text = "SENSOR_ID,GAUGE,r0,G\nq,it's,1,2\n"
    [definition] = read_text(tmp_path, text, "G * ({gauge} - R0) / g + '{gauge}-T'").definitions
    assert definition.expression == "G * (\"it's\" - R0) / g + 'it''s-T'"
    assert definition.constants == {"G": 2, "R0": 1}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("sensor_id,expression\n", "expected 1 to"),
        ("sensor_id,expression\nq,max('h', 0)\n", "line 2: expected 2 cells"),
        ("sensor_id,expression\nq,2 * {h}\n", "column 'h'"),
        ("sensor_id,expression\nq,2 'h'\n", "line 2: expression"),
        ("sensor_id,expression,G\nq,G * 'h',high\n", "line 2: G must be"),
        ("sensor_id,expression,G\nq,G * 'h',nan\n", "finite"),
        ("sensor_id,expression,G,G\nq,G * 'h',1,2\n", "one column 'G'"),
        ("sensor_id,expression\nq,'h'\nq,2 * 'h'\n", "line 3: line 2 has the same"),
        ("sensor_id,expression,from\nq,'h',01/02/2024\n", "line 2: from must be"),
        ("sensor_id,expression,Since\nq,'h',2024-02-01\n", "name it 'from'"),
    ],
)
def test_invalid_file_is_refused(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        read_text(tmp_path, text)
