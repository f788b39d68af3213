"""Keeps the list of nodes current in the configuration that is outside the data directory.

A node whose data directory is empty or old starts from that copy. With the nodes of a smaller
cluster in it, the node could take a minority of the present cluster for a majority.
"""

import asyncio
from contextlib import suppress

import structlog

from rokstad.configuration.model import Configuration
from rokstad.context.node_context import NodeContext
from rokstad.context.settings import CONFIGURATION_DIRECTORY
from rokstad.node.control.configuration_store import (
    READ_ERRORS,
    ConfigurationStore,
    NodeConfigurationStore,
)

# On the administrator's machine, the command that changes the nodes writes the copy within this.
_UPDATE_DELAY_SECONDS = 5.0

_logger = structlog.get_logger()


class ProvisionedCopyUpdater:
    """Rewrites the copy after a node has been added or removed."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context

    async def run(self) -> None:
        """Work until cancelled."""
        checked_nodes: set[str] = set()
        while True:
            # An unchecked configuration may be of a history that the cluster has abandoned.
            configuration = self._context.configuration
            is_current = self._context.is_configuration_current
            await asyncio.sleep(_UPDATE_DELAY_SECONDS)
            if is_current and configuration.nodes.keys() != checked_nodes:
                checked_nodes = set(configuration.nodes)
                await asyncio.to_thread(self._update_copy, configuration)

    def _update_copy(self, configuration: Configuration) -> None:
        settings = self._context.settings
        store = ConfigurationStore(settings.directory / CONFIGURATION_DIRECTORY)
        with suppress(*READ_ERRORS):
            stored = store.read_configuration()
            if (
                stored.version > configuration.version
                or stored.nodes.keys() == configuration.nodes.keys()
            ):
                return
        try:
            store.copy_configuration(configuration, NodeConfigurationStore(settings))
        except READ_ERRORS as error:
            _logger.warning("provisioned_configuration_not_saved", error=str(error))
