"""Alarm rules from a spreadsheet."""

import pytest

from rokstad.alarms.rules import LimitRule, RateOfChangeRule
from rokstad.errors import InvalidInputError
from rokstad.importer.rule_file import read_rules


def read_text(directory, text):
    (directory / "rules.csv").write_text(text)
    return read_rules(directory / "rules.csv")


@pytest.mark.parametrize(("delimiter", "decimal"), [(",", "."), (";", ",")])
def test_rows_become_rules(tmp_path, delimiter, decimal):
    text = (
        "\ufeffLimits\nName,Sensor,Low,High-high,Type,Max change,Window seconds,Enabled,\r\n"
        "a,007,\N{MINUS SIGN}1.5, 18 ,,,,FALSE,\r\nb,007,,,rate_of_change,0.25,900\r\n,,,\r\n"
    )
    assert read_text(tmp_path, text.replace(",", delimiter).replace(".", decimal)) == [
        LimitRule(name="a", sensor="007", low=-1.5, high_high=18, enabled=False),
        RateOfChangeRule(name="b", sensor="007", max_change=0.25, window_seconds=900),
    ]


def test_concatenated_files_have_one_header(tmp_path):
    rules = read_text(tmp_path, "name,high\na,1\n\ufeffName,High\nb,2\n")
    assert rules == [LimitRule(name="a", high=1), LimitRule(name="b", high=2)]


def test_ditto_marks_omit_no_rule(tmp_path):
    with pytest.raises(InvalidInputError, match=r"line 3: .*ditto mark"):
        read_text(tmp_path, 'name,high,note\na,1,x\nb,2,"\nc,3,"\n')


def test_keywords_may_have_any_letter_case(tmp_path):
    text = "name,type,severity,max_change,window_seconds\na,Rate of change,CRITICAL,1,60\n"
    expected = RateOfChangeRule(name="a", severity="critical", max_change=1, window_seconds=60)
    assert read_text(tmp_path, text) == [expected]


def test_empty_limit_is_inherited_and_off_switches_it_off(tmp_path):
    rules = read_text(tmp_path, "name;low;high;high_high;persistence_seconds\na;;1,5;Off;30\n")
    assert rules == [LimitRule(name="a", high=1.5, high_high="off", persistence_seconds=30)]


@pytest.mark.parametrize(
    "row",
    [
        "a;1,125;1.250,5;x",
        "a;1,125;1\N{NO-BREAK SPACE}250,5;x",
        "a;1.125;1,250.5;x",
        "a;1.125;1250.5",
    ],
)
def test_digit_groups_and_three_decimals_follow_the_other_cells(tmp_path, row):
    rules = read_text(tmp_path, f"name;low;high;Remarks\n{row}\n")
    assert rules == [LimitRule(name="a", low=1.125, high=1250.5)]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("sensor,high\na,1\n", "no column 'name'"),
        ("name,high\n", "no data rows"),
        ("name,high,hihg\na,1,2\n", "line 2: .*hihg"),
        ("name,high,high\na,1,2\n", "'high' is repeated"),
        ("name,high\na,1\na,2\n", "line 3: .*also on line 2"),
        ("name,high\na,1,5\n", "line 2: expected 2 cells"),
        ('name,high\na,"1,500"\n', "line 2: .*high.*1,500"),
        ("name,low,high\na,2,1\n", "line 2: L .2. must be below H"),
        ("name;high\na;1.500\n", "line 2: high is ambiguous"),
        ("name;low;high\na;0,5;1.500\n", "line 2: high is ambiguous"),
        ("name;low;high\na;0.5;1,500\n", "line 2: high is ambiguous"),
        ("name,sensor,high\na,s,1\nTotal,,1\n", "line 3: sensor must be set"),
        ("name,high\nWeir 7,1\n", "line 2: name must be 1 to 64 ASCII letters.*Weir 7"),
    ],
)
def test_invalid_file_names_the_line(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        read_text(tmp_path, text)


def test_file_with_too_many_rules_is_refused_before_its_end_is_read(tmp_path):
    rows = "".join(f"rule-{index},{index}\n" for index in range(10_000))
    # Reading the last byte would raise an encoding error instead.
    (tmp_path / "rules.csv").write_bytes(f"name,high\n{rows}".encode() + b"\xff")
    with pytest.raises(InvalidInputError, match="at most 2000 rules"):
        read_rules(tmp_path / "rules.csv")
