"""The source of the `collector_failure` alarm and of a node's `collectors` problem."""

import time
from typing import NamedTuple

import structlog

from rokstad.alarms.findings import Finding
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.replication.events import OwnedLink
from rokstad.replication.link_faults import FAULT_EXPIRY_SECONDS
from rokstad.replication.worker_messages import Failure
from rokstad.server.context import NodeContext

_logger = structlog.get_logger()


class _LastFailure(NamedTuple):
    message: str
    expiry_time: float


class CollectorFailures:
    """Reports each link's last failure for `FAULT_EXPIRY_SECONDS`."""

    def __init__(self, context: NodeContext) -> None:
        self._failures: dict[str, _LastFailure] = {}
        context.health_checks["collectors"] = self._check_links

    def record_failure(self, link: str, failure: Failure) -> None:
        message = f"the collector {failure.cause}"
        _logger.error("collector_failed", link=link, error=message, traceback=failure.traceback)
        self._failures[link] = _LastFailure(message, time.monotonic() + FAULT_EXPIRY_SECONDS)

    def get_findings(self, owned: OwnedLink) -> list[Finding]:
        if (message := self._get_message(owned.link)) is None:
            return []
        second = int(time.time()) if owned.second is None else owned.second
        return [Finding(LINK_ADDRESS, second, f"{message} and was restarted; see the node's log")]

    def _check_links(self) -> str | None:
        links = sorted(filter(self._get_message, self._failures))
        if not links:
            return None
        example = f"on {links[0]!r}, {self._get_message(links[0])}"
        return f"has restarted the collectors of {len(links)} link(s): {example}"

    def _get_message(self, link: str) -> str | None:
        failure = self._failures.get(link)
        return failure.message if failure and time.monotonic() < failure.expiry_time else None
