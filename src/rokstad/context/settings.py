"""The layout of a node's directory, and the settings that are local to the node."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from rokstad.errors import InvalidInputError
from rokstad.net.credentials import Credentials

SETTINGS_FILE = "node.toml"
RADIO_KEY_FILE = "radio.key"
SENSOR_DIRECTORY = "sensors"
CONFIGURATION_DIRECTORY = "configuration"


class SettingsFile(msgspec.Struct, forbid_unknown_fields=True):
    """The content of node.toml."""

    format_version: Literal[1]
    name: str
    listen_host: str


@dataclass(frozen=True)
class NodeSettings:
    """A node's identity and paths. The node writes only under `data_directory`."""

    directory: Path
    name: str
    listen_host: str

    @property
    def data_directory(self) -> Path:
        return self.directory / "data"

    @property
    def credentials(self) -> Credentials:
        return Credentials(self.directory)


def load_settings(directory: Path) -> NodeSettings:
    """Read node.toml in a directory written by `rokstad cluster init`."""
    path = directory / SETTINGS_FILE
    try:
        content = msgspec.toml.decode(path.read_bytes(), type=SettingsFile)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: not the settings of a node: {error}") from error
    return NodeSettings(directory.absolute(), content.name, content.listen_host)


def read_radio_key(directory: Path) -> bytes:
    """Return the concatenated keys, oldest first, from which those of the links are derived."""
    return read_key_file(directory / RADIO_KEY_FILE)


def read_key_file(path: Path) -> bytes:
    """Like `read_radio_key`, given the file."""
    try:
        return bytes.fromhex(path.read_text())
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"{path}: cannot read the radio key: {error}") from error
