"""The sockets, the disk and the log of `rokstad edge`."""

import asyncio
import random
import shutil
import time
from contextlib import aclosing, closing, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import structlog

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.model import LINK_ADDRESS, Sample
from rokstad.alarms.rules import LIMIT_LABELS
from rokstad.edge.api import create_app, serve_api
from rokstad.edge.clock_voter import EdgeClockVoter
from rokstad.edge.driver import EdgeDriver
from rokstad.edge.edge_file import read_edge_file
from rokstad.edge.host import EdgeHost
from rokstad.edge.readings import Crossing
from rokstad.edge.spool import Spool
from rokstad.edge.views import create_link_view, find_time_error, reconstruct_value
from rokstad.edge.webhook import LocalWebhook
from rokstad.gateway.edge_messages import GATEWAY_CHANNEL
from rokstad.net.credentials import Credentials
from rokstad.net.gateway_driver import READ_CLOCKS
from rokstad.net.identities import get_expiry_time
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind, Transport
from rokstad.ownership.edge_messages import FILLING_SHARE
from rokstad.processes import run_concurrently

SPOOL_FILE = "spool.sqlite"
# This much of the disk stays free, for the write-ahead log and the links' states.
_RESERVED_BYTES = 64 << 20
_CHECK_INTERVAL_SECONDS = 1.0

_logger = structlog.get_logger()


@dataclass(frozen=True, kw_only=True)
class EdgeOptions:
    """The options of `rokstad edge`. The credentials are in the directory `edge` beside `path`."""

    path: Path
    spool_path: Path
    gateway_address: tuple[str, int]
    api_address: tuple[str, int]
    webhook_url: str | None = None
    webhook_secret: str | None = None
    trusts_clock: bool = False


class EdgeProcess:
    """One edge collector."""

    def __init__(self, options: EdgeOptions) -> None:
        self._options, self._settings = options, read_edge_file(options.path)
        self._channel = None
        if url := options.webhook_url:
            self._channel = WebhookChannel(name="edge", url=url, secret=options.webhook_secret)
        self._credentials = Credentials(options.path.parent / PeerKind.EDGE)
        self._voter = EdgeClockVoter(self._settings.link_keys, trusts_clock=options.trusts_clock)

    async def run(self) -> None:
        """Work until cancelled."""
        options, settings = self._options, self._settings
        gateways = Transport(PeerKind.EDGE, self._credentials, {})
        webhook = LocalWebhook(self._channel)
        async with aclosing(ClusterSession(options.path.parent, PeerKind.EDGE)) as session:
            with closing(Spool(options.spool_path)) as spool, closing(gateways), closing(webhook):
                host = EdgeHost(settings.link_keys, spool, session.nodes, random.Random())
                driver = EdgeDriver(
                    host,
                    session.transport,
                    lambda peer, frame: gateways.send_message(peer, GATEWAY_CHANNEL, frame),
                    partial(_warn_of_crossing, host, webhook),
                )
                gateways.register_message_handler(
                    GATEWAY_CHANNEL, driver.receive_gateway_frame, senders=(PeerKind.GATEWAY,)
                )
                READ_CLOCKS.register_handler(gateways, self._voter.answer_query)
                await gateways.listen(*options.gateway_address)
                _logger.info("edge_started", links=len(host.links), spool_bytes=spool.byte_count)
                app = create_app(settings, host, self._voter)
                await run_concurrently(
                    self._check_state(host, webhook),
                    driver.run(),
                    serve_api(app, self._credentials, options.api_address),
                )

    async def _check_state(self, host: EdgeHost, webhook: LocalWebhook) -> None:
        """Follow the free space, and log each change of a link or of the time reference."""
        states: dict[str, object] = {}
        could_vote, was_filling = True, False
        while True:
            free_bytes = shutil.disk_usage(self._options.spool_path).free
            host.capacity_bytes = host.spool.byte_count + free_bytes - _RESERVED_BYTES
            # A renewal can be replacing the file.
            with suppress(OSError, ValueError):
                identity = self._credentials.identity_file.read_bytes()
                host.expiry_second = int(get_expiry_time(identity).timestamp())
            for view in (create_link_view(host, link) for link in host.links):
                state = {key: getattr(view, key) for key in ("is_collecting", "owner", "problem")}
                if states.get(view.link) != state:
                    states[view.link] = state
                    _logger.info("link_changed", link=view.link, **state)
            if could_vote != (could_vote := self._voter.can_vote):
                _logger.warning("time_reference_changed", has_reference=could_vote)
            # The margin keeps a share that varies around the limit from repeating the warning.
            is_filling = host.used_share >= FILLING_SHARE - 0.05 * was_filling
            if is_filling and not was_filling:
                _warn_of_filling(host, webhook)
            was_filling = is_filling
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)


def _warn_of_crossing(host: EdgeHost, webhook: LocalWebhook, crossing: Crossing) -> None:
    sensor, condition, second, symbol, is_exact = crossing
    value, sensors = reconstruct_value(sensor, symbol), host.links[sensor.link].state.saved.sensors
    reading = f"{value:.10g} {sensor.unit}".rstrip()
    message = f"{LIMIT_LABELS[condition]} limit reached at {reading}; not yet saved by the cluster"
    message += "" if is_exact else "; the exact time is not known yet"
    message += "; its timestamp is uncertain" if find_time_error(host, sensor, second) else ""
    webhook.raise_warning(sensors, sensor.address, condition, Sample(second, value), message)


def _warn_of_filling(host: EdgeHost, webhook: LocalWebhook) -> None:
    message = f"The edge collector has filled {host.used_share:.0%} of its spool, and stops at 100%"
    inventories = (each.state.saved.sensors for each in host.links.values())
    if sensors := next(filter(None, inventories), None):
        webhook.raise_warning(
            sensors, LINK_ADDRESS, "edge_spool", Sample(int(time.time())), message
        )
