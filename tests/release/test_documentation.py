"""The links and the commands of the documentation. Other tests run its Python and SQL."""

import re
import shlex
from pathlib import Path

from typer.main import get_command

from rokstad.cli.main import app

ROOT = Path(__file__).parents[2]
ROOT_COMMAND = get_command(app)
PAGES = sorted(
    page for pattern in ("*.md", "docs/**/*.md", "examples/**/*.md") for page in ROOT.glob(pattern)
)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def is_resolved(page, target):
    name, _, anchor = target.partition("#")
    path = page.parent / name if name else page
    return path.exists() and (not anchor or anchor in list_anchors(path))


def list_commands():
    text = "".join(page.read_text() for page in PAGES).replace("\\\n", "")
    scripts = "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL))
    scripts += "".join(path.read_text() for path in ROOT.glob("examples/systemd/*.service"))
    lines = re.findall(r"(?:^ *|\| |bin/)rokstad ([^&#\n]*)", scripts, re.MULTILINE)
    assert lines
    return lines


def split_command(line):
    """Return the command or group that `line` names, and the remaining arguments."""
    command, arguments = ROOT_COMMAND, shlex.split(line)
    while arguments and hasattr(command, "commands"):
        command = command.commands[arguments.pop(0)]
    return command, arguments


def test_every_relative_link_resolves():
    links = [
        (page, target)
        for page in (*PAGES, *ROOT.glob("journal/**/*.md"))
        for target in re.findall(r"\]\(([^):\s]+)\)", page.read_text())
    ]
    assert links and [link for link in links if not is_resolved(*link)] == []


def test_every_documented_command_and_option_exists(monkeypatch):
    monkeypatch.setenv("ROKSTAD_CLUSTER", "cluster")
    for line in list_commands():
        command, arguments = split_command(line)
        context = command.make_context(line, arguments)
        assert context.params, line


def test_every_command_and_option_in_a_sentence_exists():
    lines = [line for page in PAGES for line in re.findall(r"`rokstad ([^`]+)`", page.read_text())]
    assert lines
    for line in lines:
        command, arguments = split_command(line)
        options = {name for each in command.params for name in (*each.opts, *each.secondary_opts)}
        assert {name for name in arguments if name.startswith("--")} <= {*options, "--help"}, line
