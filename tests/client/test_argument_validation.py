"""Command-line arguments that are not UTF-8, and URLs that are given as paths."""

import inspect
import subprocess
import sys
from pathlib import Path

import pytest

from rokstad.cli.argument_validation import add_argument_validation
from rokstad.cli.main import create_app
from rokstad.errors import InvalidInputError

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


@pytest.mark.parametrize(
    "url", ["s3://bucket/node", "s3://", "file:///backups", "sftp://u:secret@h/x", "u@host:/srv"]
)
def test_backup_to_a_url_fails_and_writes_nothing(tmp_path, url):
    result = run_command(tmp_path, "backup", "node-00", "--output", url)
    assert result.returncode == 2
    assert result.stderr.startswith(b"error: output must be a path on this machine, got a URL")
    assert b"secret" not in result.stderr
    assert not list(tmp_path.iterdir())


def test_absolute_path_can_name_a_directory_with_a_colon(tmp_path):
    (directory := tmp_path / "s3:").mkdir()
    (directory / "sensors.csv").write_text("sensor_id,dam,link,kind\ns0,d,l,strain\n")
    options = "--sensors", directory / "sensors.csv", "--nodes", "1"
    assert run_command(tmp_path, "cluster", "init", "2027-01-10T12:00", *options).returncode == 0


def list_callbacks(app):
    callbacks = [command.callback for command in app.registered_commands]
    for group in app.registered_groups:
        callbacks += list_callbacks(group.typer_instance)
    return callbacks


def test_every_path_parameter_of_every_command_refuses_a_url():
    add_argument_validation(app := create_app())
    parameters = [
        (callback, name, "list[" in str(parameter.annotation))
        for callback in list_callbacks(app)
        for name, parameter in inspect.signature(callback).parameters.items()
        if "Path" in str(parameter.annotation)
    ]
    assert len(parameters) > 70
    for callback, name, is_list in parameters:
        url = Path("https://example.invalid/file")
        with pytest.raises(InvalidInputError, match=f"^{name} must be a path on this machine"):
            callback(**{name: [url] if is_list else url})
