"""The file that `rokstad provision --edge` writes."""

import hashlib
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from rokstad.configuration.edges import read_edges
from rokstad.configuration.model import Configuration
from rokstad.errors import InvalidInputError
from rokstad.protocol.link import MASTER_KEY_BYTES, RadioBudget
from rokstad.storage.private_files import write_private_file

EDGE_FILE = "edge.toml"
# No more of a file is read.
_MAX_FILE_BYTES = 1 << 20

_Key = Annotated[bytes, msgspec.Meta(min_length=MASTER_KEY_BYTES, max_length=MASTER_KEY_BYTES)]


class EdgeFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`token` reads the edge's own API. Each of `link_keys` can forge that link's readings."""

    format_version: Literal[1]
    name: str
    token: Annotated[str, msgspec.Meta(min_length=16)]
    link_keys: Annotated[dict[str, _Key], msgspec.Meta(min_length=1)]

    def __repr__(self) -> str:
        """Omit the secrets, so that they cannot reach a log."""
        return f"EdgeFile(name={self.name!r})"


def write_edge_file(
    configuration: Configuration, name: str, radio_key: bytes, output_directory: Path
) -> Path:
    """Write the file of a registered edge. Its token is the same until the edge is revoked."""
    edge, path = read_edges(configuration).get_edge(name), output_directory / EDGE_FILE
    keys = {
        link: configuration.build_link_config(link, radio_key, RadioBudget()).master_key
        for link in edge.links
    }
    key = radio_key[:MASTER_KEY_BYTES]
    token = hashlib.blake2s(edge.credential.encode(), key=key, person=b"edge").hexdigest()
    write_private_file(path, msgspec.toml.encode(EdgeFile(1, name, f"rokstad_{token}", keys)))
    return path


def read_edge_file(path: Path) -> EdgeFile:
    try:
        with path.open("rb") as file:
            return msgspec.toml.decode(file.read(_MAX_FILE_BYTES), type=EdgeFile)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(
            f"{path}: not a file from `rokstad provision --edge`: {error}"
        ) from error
