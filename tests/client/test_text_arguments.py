"""Command-line arguments that are not UTF-8."""

import subprocess
import sys

import pytest

LATIN_1_TEXT = b"d\xe6mning"


def run_command(directory, *arguments):
    command = [sys.executable, "-m", "rokstad", *arguments]
    return subprocess.run(command, cwd=directory, capture_output=True, check=False)


@pytest.mark.parametrize(
    ("arguments", "name"),
    [
        (["cluster", "retire-sensors", ".", "s0", "--reason", LATIN_1_TEXT], b"reason"),
        (["alarm", "rule", "set", "r", "--cluster", ".", "--sensor", LATIN_1_TEXT], b"sensor"),
    ],
)
def test_text_is_refused_before_the_command_runs(tmp_path, arguments, name):
    result = run_command(tmp_path, *arguments)
    assert result.returncode == 2
    assert result.stderr == b"error: " + name + b" must be UTF-8, got 'd\\xe6mning'\n"


def test_path_is_read_or_refused_without_a_traceback(tmp_path):
    (tmp_path / "d\udce6mning").write_text("sensor_id,dam,link,kind\ns0,d,l,strain\n")
    options = "--sensors", LATIN_1_TEXT, "--nodes", "1"
    assert run_command(tmp_path, "cluster", "init", "cluster", *options).returncode == 0
    result = run_command(tmp_path, "cluster", "init", LATIN_1_TEXT + b"-cluster", *options)
    assert result.returncode == 1
    assert result.stderr.startswith(b"error: this command needs a path in UTF-8")


@pytest.mark.parametrize("is_working_directory", [False, True])
def test_error_names_the_path_and_no_token(tmp_path, is_working_directory):
    inventory_path, directory = tmp_path / "sensors.csv", tmp_path / "d\udce6mning"
    inventory_path.write_text("sensor_id,dam,link,kind\ns0,d,l,strain\n")
    directory.mkdir()
    options = "--sensors", inventory_path, "--nodes", "1"
    if is_working_directory:
        result = run_command(directory, "cluster", "init", "cluster", *options)
    else:
        result = run_command(tmp_path, "cluster", "init", directory, *options)
    expected = f"error: this command needs a path in UTF-8, got '{tmp_path}/d\\xe6mning'\n"
    assert (result.returncode, result.stderr.decode()) == (1, expected)
