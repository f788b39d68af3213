"""Tasks that last for one ownership of a link."""

import asyncio
import time
from collections.abc import Callable, Coroutine

from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import LinkEvent, OwnedLink, OwnershipEnded, OwnershipStarted

# A bare majority may never recover and confirm the state, so the wait for that is bounded.
_READ_QUORUM_TIMEOUT_SECONDS = 3.0
# The period at which a new owner checks whether its state is current.
_POLL_SECONDS = 0.05


async def wait_for_current_configuration(context: NodeContext) -> None:
    """Wait until the configuration is current."""
    while not context.is_configuration_current:  # noqa: ASYNC110
        await asyncio.sleep(_POLL_SECONDS)


async def wait_for_current_state(context: NodeContext, owned: OwnedLink) -> None:
    """Wait until the configuration is current, and briefly until `owned` has a read quorum."""
    await wait_for_current_configuration(context)
    deadline = time.monotonic() + _READ_QUORUM_TIMEOUT_SECONDS
    while not owned.has_read_quorum and time.monotonic() < deadline:  # noqa: ASYNC110
        await asyncio.sleep(_POLL_SECONDS)


def require_ownership(data_plane: DataPlaneService, owned: OwnedLink) -> None:
    """Raise `UnavailableError` unless `owned` is this node's current epoch of its link."""
    if data_plane.owned_links.get(owned.link) is not owned:
        raise UnavailableError(f"epoch {owned.epoch.number} of link {owned.link!r} has ended")


async def write_owned_state(
    data_plane: DataPlaneService, owned: OwnedLink, key: str, value: bytes
) -> None:
    """Write a state record under the epoch of `owned`, never under a later one of this node."""
    require_ownership(data_plane, owned)
    await data_plane.write_state(owned.link, key, value)


class LinkTasks:
    """Runs `run_link` for each link that this node owns, and cancels it when the epoch ends."""

    def __init__(
        self,
        data_plane: DataPlaneService,
        run_link: Callable[[OwnedLink], Coroutine[None, None, None]],
    ) -> None:
        self._data_plane, self._run_link = data_plane, run_link
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._changed = asyncio.Event()
        data_plane.add_listener(self._handle_event)

    async def run(self) -> None:
        """Start the tasks of new ownerships until cancelled."""
        async with asyncio.TaskGroup() as group:
            while True:
                for link, owned in self._data_plane.owned_links.items():
                    if link not in self._tasks:
                        self._tasks[link] = group.create_task(self._run_link(owned))
                await self._changed.wait()
                self._changed.clear()

    def restart_tasks(self) -> None:
        """Cancel every task and start it again."""
        for link in list(self._tasks):
            self._cancel_task(link)

    def _handle_event(self, event: LinkEvent) -> None:
        if isinstance(event, OwnershipStarted | OwnershipEnded):
            self._cancel_task(event.link)

    def _cancel_task(self, link: str) -> None:
        if task := self._tasks.pop(link, None):
            task.cancel()
        self._changed.set()
