"""The recent failures of a node's collectors, which are its `collectors` problem."""

import time
from typing import NamedTuple

import structlog

from rokstad.context.node_context import NodeContext
from rokstad.ownership.link_faults import FAULT_EXPIRY_SECONDS
from rokstad.ownership.worker_messages import Failure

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

    def _check_links(self) -> str | None:
        links = sorted(filter(self.get_message, self._failures))
        if not links:
            return None
        example = f"on {links[0]!r}, {self.get_message(links[0])}"
        return f"has restarted the collectors of {len(links)} link(s): {example}"

    def get_message(self, link: str) -> str | None:
        failure = self._failures.get(link)
        return failure.message if failure and time.monotonic() < failure.expiry_time else None
