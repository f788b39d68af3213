"""The register of edge collectors, and the commands that change it. Each is logged."""

from collections.abc import Iterable
from typing import Literal

import msgspec
from msgspec.structs import replace

from rokstad.configuration.command import Command
from rokstad.configuration.model import Configuration
from rokstad.configuration.register import Author
from rokstad.configuration.sensor_changes import rotate_link_key
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import MAX_NAME_LENGTH, is_radio_link, validate_text

EDGES_KEY = "edges/1"
# The log is part of the configuration, which every change sends to every node.
_MAX_EVENT_COUNT = 1000

EdgeAction = Literal["provisioned", "spool_abandoned", "returned", "revoked", "reinstated"]


class EdgeInfo(msgspec.Struct, frozen=True):
    """`credential` is the random name in the edge's certificates."""

    credential: str
    links: tuple[str, ...]
    # An operator has given up the spool, and the edge has not reported since.
    is_abandoned: bool = False
    # A new incarnation may have undone its revocation. Owners refuse it, but await its spool.
    is_suspended: bool = False


class EdgeEvent(msgspec.Struct, frozen=True):
    name: str
    action: EdgeAction
    author: Author


class EdgeRegister(msgspec.Struct, frozen=True):
    """The edges by name, and the log of their changes, oldest first."""

    edges: dict[str, EdgeInfo] = {}
    events: tuple[EdgeEvent, ...] = ()

    def get_edge(self, name: str) -> EdgeInfo:
        if name not in self.edges:
            raise InvalidInputError(f"the cluster has no edge collector {name[:80]!r}")
        return self.edges[name]

    def index_links(self) -> dict[str, str]:
        """Return the name of the edge of each link that has one."""
        return {link: name for name, edge in self.edges.items() for link in edge.links}


def read_edges(configuration: Configuration) -> EdgeRegister:
    data = configuration.documents.get(EDGES_KEY)
    return msgspec.msgpack.decode(data, type=EdgeRegister) if data else EdgeRegister()


class ProvisionEdge(Command, frozen=True):
    """Adds an edge, or links to one. An existing edge keeps its credential, unless suspended."""

    name: str
    credential: str
    links: tuple[str, ...]
    author: Author

    def apply_to(self, configuration: Configuration) -> Configuration:
        validate_text("the name of an edge", self.name, MAX_NAME_LENGTH, is_required=True)
        register = read_edges(configuration)
        self._validate_links(configuration, register)
        edge = register.edges.get(self.name, EdgeInfo(self.credential, ()))
        if removed := set(edge.links).difference(self.links):
            raise InvalidInputError(
                f"edge collector {self.name!r} has the key of link {min(removed)!r} and may hold "
                "its readings; include that link, or run `rokstad cluster revoke-edge` first"
            )
        if edge.is_suspended:
            edge = replace(edge, credential=self.credential, is_suspended=False)
        event = EdgeEvent(self.name, "provisioned", self.author)
        return _change_edge(configuration, event, replace(edge, links=tuple(sorted({*self.links}))))

    def _validate_links(self, configuration: Configuration, register: EdgeRegister) -> None:
        names = register.index_links()
        for link in self.links:
            if link not in configuration.links or not is_radio_link(link):
                raise InvalidInputError(f"the cluster has no link {link[:80]!r} with a radio")
            if names.get(link, self.name) != self.name:
                raise InvalidInputError(f"link {link!r} has the edge collector {names[link]!r}")
        if len(dams := _list_dams(configuration, self.links)) != 1:
            raise InvalidInputError(f"the links of an edge must be of one dam, got {dams}")


class AbandonSpool(Command, frozen=True):
    """Lets owners declare `lost` what only this edge may hold, until it reports again."""

    name: str
    author: Author

    def apply_to(self, configuration: Configuration) -> Configuration:
        edge = replace(read_edges(configuration).get_edge(self.name), is_abandoned=True)
        return _change_edge(
            configuration, EdgeEvent(self.name, "spool_abandoned", self.author), edge
        )


class RevokeEdge(Command, frozen=True):
    """Refuses the edge's certificates, and unless `keeps_keys` replaces the keys of its links."""

    name: str
    author: Author
    keeps_keys: bool = False

    def apply_to(self, configuration: Configuration) -> Configuration:
        edge = read_edges(configuration).get_edge(self.name)
        for link in () if self.keeps_keys else edge.links:
            index = configuration.radio_key_indices.get(link, 0)
            configuration = rotate_link_key(configuration, link, index)
        return _change_edge(configuration, EdgeEvent(self.name, "revoked", self.author), None)


class ReinstateEdge(Command, frozen=True):
    """Accepts the certificates of a suspended edge again."""

    name: str
    author: Author

    def apply_to(self, configuration: Configuration) -> Configuration:
        edge = replace(read_edges(configuration).get_edge(self.name), is_suspended=False)
        return _change_edge(configuration, EdgeEvent(self.name, "reinstated", self.author), edge)


EdgeCommand = ProvisionEdge | AbandonSpool | RevokeEdge | ReinstateEdge


def suspend_edges(configuration: Configuration) -> Configuration:
    """Refuse every edge's certificates until it is reinstated."""
    register = read_edges(configuration)
    edges = {name: replace(edge, is_suspended=True) for name, edge in register.edges.items()}
    return _write_edges(configuration, replace(register, edges=edges)) if edges else configuration


def record_return(configuration: Configuration, name: str, author: Author) -> Configuration:
    """Make owners wait for the spool of an abandoned edge again."""
    edge = read_edges(configuration).edges.get(name)
    if edge is None or not edge.is_abandoned:
        return configuration
    event = EdgeEvent(name, "returned", author)
    return _change_edge(configuration, event, replace(edge, is_abandoned=False))


def _list_dams(configuration: Configuration, links: Iterable[str]) -> list[str]:
    return sorted({configuration.links[link][0].dam for link in links})


def _change_edge(
    configuration: Configuration, event: EdgeEvent, edge: EdgeInfo | None
) -> Configuration:
    register = read_edges(configuration)
    edges = {name: each for name, each in (register.edges | {event.name: edge}).items() if each}
    events = (*register.events, event)[-_MAX_EVENT_COUNT:]
    return _write_edges(configuration, EdgeRegister(edges, events))


def _write_edges(configuration: Configuration, register: EdgeRegister) -> Configuration:
    documents = configuration.documents | {EDGES_KEY: msgspec.msgpack.encode(register)}
    return replace(configuration, documents=documents)
