"""The cluster version, which selects the formats that processes write.

A release reads the formats of every version in its range, and writes those of the cluster's.
Only `FinalizeUpgrade` raises that, so until then each process can go back to the previous release.
"""

import functools
import socket
from importlib.metadata import version
from typing import Annotated

import msgspec
from msgspec.structs import replace

from rokstad.configuration.command import Command
from rokstad.configuration.encoding import decode_compressed
from rokstad.configuration.model import Configuration
from rokstad.errors import InvalidInputError, RokstadError

# The range of this release. It includes the highest version of the previous release.
# The first release that raises the minimum must also handle a configuration below it: a node exits
# while its peers are older, and otherwise stores the minimum before it writes that version.
MIN_CLUSTER_VERSION = 1
MAX_CLUSTER_VERSION = 2
# From this version on, parts of entries can have tombstones; see `series.part_deletion`.
PART_DELETION_VERSION = 2

_Text = Annotated[str, msgspec.Meta(max_length=255)]


class Program(msgspec.Struct, frozen=True, array_like=True):
    """The release that a process runs, with its range of cluster versions, and where."""

    release: _Text
    min_version: int
    max_version: int
    host: _Text

    def describe_range(self) -> str:
        return f"{self.release} (cluster versions {self.min_version} to {self.max_version})"


@functools.cache
def get_program() -> Program:
    """Return that of this process. It is cached, because an upgrade replaces the files first."""
    return Program(
        version("rokstad"), MIN_CLUSTER_VERSION, MAX_CLUSTER_VERSION, socket.gethostname()
    )


def negotiate_version(*sides: tuple[Program, int]) -> int | None:
    """Return the version whose formats two processes exchange, or None if they cannot.

    Each side has the cluster version of a node's configuration, or 0 for any other process.
    """
    # Nodes that skipped a release while all were stopped write the lowest version that they have.
    node_minimums = [program.min_version for program, stored in sides if stored]
    lowest = min(node_minimums, default=max(program.min_version for program, _ in sides))
    selected = max(lowest, *(stored for _, stored in sides))
    is_shared = all(each.min_version <= selected <= each.max_version for each, _ in sides)
    return selected if is_shared else None


def validate_cluster_version(subject: object, cluster_version: int) -> None:
    """Raise `RokstadError` if `subject` may have formats that this release cannot read."""
    if cluster_version > (program := get_program()).max_version:
        raise RokstadError(
            f"{subject} has been finalized at cluster version {cluster_version}, which release "
            f"{program.describe_range()} cannot read; install a later release"
        )


class _VersionField(msgspec.Struct):
    cluster_version: int = 1


def decode_configuration(subject: object, data: bytes) -> Configuration:
    """Check the version first, so that a later release's layout is not mistaken for damage."""
    validate_cluster_version(subject, decode_compressed(data, _VersionField).cluster_version)
    return decode_compressed(data, Configuration)


class FinalizeUpgrade(Command, frozen=True):
    """Raises the cluster version. The sender has checked that all processes support it."""

    cluster_version: int

    def apply_to(self, configuration: Configuration) -> Configuration:
        if self.cluster_version > (program := get_program()).max_version:
            raise InvalidInputError(
                f"a node runs {program.describe_range()}, so the cluster cannot be finalized at "
                f"version {self.cluster_version}"
            )
        cluster_version = max(configuration.cluster_version, self.cluster_version)
        return replace(configuration, cluster_version=cluster_version)
