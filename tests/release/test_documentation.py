"""The links and the commands of the documentation. Other tests run its Python and SQL."""

import re
import shlex
from pathlib import Path

from typer.main import get_command

from rokstad.cli.main import app

ROOT = Path(__file__).parents[2]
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


def test_every_relative_link_resolves():
    links = [
        (page, target)
        for page in (*PAGES, *ROOT.glob("journal/**/*.md"))
        for target in re.findall(r"\]\(([^):\s]+)\)", page.read_text())
    ]
    assert links and [link for link in links if not is_resolved(*link)] == []


def test_every_documented_command_and_option_exists(monkeypatch):
    monkeypatch.setenv("ROKSTAD_CLUSTER", "cluster")
    root = get_command(app)
    for line in list_commands():
        command, arguments = root, shlex.split(line)
        while hasattr(command, "commands"):
            command = command.commands[arguments.pop(0)]
        context = command.make_context(line, arguments)
        assert context.params, line
