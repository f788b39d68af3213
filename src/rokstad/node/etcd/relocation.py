"""Moves etcd to reachable nodes once a majority of its own nodes is gone.

Without etcd there is no coordinator, so any node may propose the change. Paxos orders it.
"""

import asyncio
import time
from functools import partial

import structlog

from rokstad.configuration.node_changes import has_lost_etcd_majority, relocate_etcd
from rokstad.context.node_context import NodeContext
from rokstad.errors import RokstadError
from rokstad.node.control.configuration_writer import ConfigurationWriter
from rokstad.node.control.membership import PING

# The interval between checks, and the timeout of a ping.
_CHECK_SECONDS = 3.0
# The first reachable node proposes the change after this time, which outlasts a node's restart.
_RELOCATION_SECONDS = 30.0
# Each further node waits this much longer, so that proposals rarely contend.
_STAGGER_SECONDS = 10.0

_logger = structlog.get_logger()


async def watch_etcd_majority(context: NodeContext, writer: ConfigurationWriter) -> None:
    """Run until cancelled. Nodes are pinged only while this one has no lease."""
    loss_time = time.monotonic()
    while True:
        await asyncio.sleep(_CHECK_SECONDS)
        nodes = () if context.has_lease() else context.configuration.nodes
        reachable = sorted(
            await PING.gather_replies(context.transport, nodes, None, _CHECK_SECONDS)
        )
        rank = sum(name < context.name for name in reachable)
        if not has_lost_etcd_majority(context.configuration, reachable):
            loss_time = time.monotonic()
        elif time.monotonic() > loss_time + _RELOCATION_SECONDS + rank * _STAGGER_SECONDS:
            _logger.warning("etcd_relocating", reachable_nodes=reachable)
            try:
                await writer.commit_without_lock(partial(relocate_etcd, reachable=reachable))
            except RokstadError as error:
                _logger.warning("etcd_relocation_delayed", error=str(error))
