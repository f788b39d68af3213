"""What the services of a node share."""

import time
from collections.abc import Awaitable, Callable, Mapping
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Protocol

from rokstad.configuration.model import Configuration, Freshness, Token, hash_token
from rokstad.context.components import Component
from rokstad.context.settings import NodeSettings
from rokstad.net.transport import Transport

if TYPE_CHECKING:
    from rokstad.storage.store import Store

ConfigurationEdit = Callable[[Configuration], Configuration]

# Set while a task serves an API request. It gets each edit of that task and the configuration to
# which the edit is being committed, and returns the result.
EDIT_GUARD: ContextVar[Callable[[ConfigurationEdit, Configuration], Configuration]] = ContextVar(
    "edit_guard"
)


class Service(Protocol):
    """A part of a node. It registers its handlers in its constructor."""

    async def run(self) -> None:
        """Work until cancelled. An exception stops the node."""


@dataclass
class NodeContext:
    """The node's resources and its view of the cluster. Use it on the event loop only.

    The view is the last one known, and stays unchanged while etcd is unreachable.
    """

    settings: NodeSettings
    radio_key: bytes = field(repr=False)
    transport: Transport
    store: "Store"
    configuration: Configuration
    # Applies a pure edit to the newest configuration, and returns once a majority of nodes has the
    # result on disk. Raises `InvalidInputError`, or `UnavailableError` if the outcome is unknown.
    update_configuration: Callable[[ConfigurationEdit], Awaitable[Configuration]]
    # Takes a timeout in seconds, and returns whether a majority of the nodes has shown within it
    # that `configuration` has every change that was confirmed before the call.
    confirm_configuration: Callable[[float], Awaitable[bool]]
    # Whether this node's lease is certainly valid, so that `owners` is not stale. An owner that
    # was fenced by a higher epoch must not pick another epoch unless this returns True.
    has_lease: Callable[[], bool]
    configuration_freshness: Freshness = Freshness.UNCHECKED
    # The elected owner of each link that has one.
    owners: Mapping[str, str] = field(default_factory=dict)
    live_nodes: frozenset[str] = frozenset()
    # Links that this node cannot collect. Each passes to another live replica, if there is one.
    resigned_links: set[str] = field(default_factory=set)
    # Links for which it is too slow. The values are the replicas that have accepted them.
    shed_links: dict[str, str] = field(default_factory=dict)
    # Each returns the current problem of a service, if any, as in `NodeHealth.problems`.
    health_checks: dict[Component, Callable[[], str | None]] = field(default_factory=dict)
    # Whether this node should run an etcd member, and that has not voted since it last started.
    is_etcd_member_joining: Callable[[], bool] = lambda: False
    # Whether many replicas have been recovering since the start, so that elections avoid this node.
    is_catching_up: Callable[[], bool] = lambda: False
    # The problem and its remedy, while the node's history differs from that of other nodes.
    check_history: Callable[[], str | None] = lambda: None
    _listeners: list[Callable[[], None]] = field(default_factory=list)

    @property
    def name(self) -> str:
        return self.settings.name

    @property
    def is_configuration_current(self) -> bool:
        """While this is false, accept no token on its authority."""
        return self.configuration_freshness >= Freshness.CURRENT

    def find_valid_token(self, secret: str) -> Token | None:
        """Return the token with this secret, or None if it is unknown or not valid."""
        token = self.configuration.tokens.get(hash_token(secret))
        return token if self.is_token_valid(token) else None

    def is_token_valid(self, token: Token | None) -> bool:
        return not (token is None or token.is_expired(time.time()) or token.is_suspended)

    def may_delete_data(self) -> bool:
        """Return whether the configuration has recovered, and etcd would report a newer one."""
        return self.configuration_freshness is Freshness.RECOVERED and self.has_lease()

    def add_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` after each change of `configuration`, `owners` or `live_nodes`."""
        self._listeners.append(listener)

    def notify_listeners(self) -> None:
        for listener in self._listeners:
            listener()
