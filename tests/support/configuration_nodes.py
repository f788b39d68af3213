"""The configuration services of several nodes in one process, on real TLS sockets and files."""

import asyncio
import contextlib
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import AsyncMock, patch

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.context.settings import load_settings
from rokstad.net.transport import Transport
from rokstad.node.control import configuration_writer
from rokstad.node.control.configuration_replica import ConfigurationReplica
from rokstad.node.control.configuration_store import NodeConfigurationStore
from rokstad.node.control.configuration_writer import ConfigurationWriter
from rokstad.node.control.recovery import RecoveryService
from rokstad.protocol.inventory import SensorInfo


@dataclass
class ConfigurationNode:
    transport: Transport
    replica: ConfigurationReplica
    writer: ConfigurationWriter
    recovery: RecoveryService


@contextlib.asynccontextmanager
async def start_configuration_nodes(directory: Path, lock):
    """Yield three nodes. The context manager `lock` replaces the advisory lock in etcd."""
    sensors = [SensorInfo("sensor", "dam", "link", "strain")]
    configuration = create_cluster(
        directory, sensors, base_port=reserve_base_port(3), node_count=3, replica_count=1
    )
    nodes = []
    with contextlib.ExitStack() as stack:
        stack.enter_context(patch.object(configuration_writer, "hold_lock", lambda *_: lock))
        for name, node in configuration.nodes.items():
            settings = load_settings(directory / name)
            transport = Transport(name, settings.credentials, configuration.nodes)
            stack.callback(transport.close)
            store = NodeConfigurationStore(settings)
            replica = ConfigurationReplica(store.load_copy(), store, transport, lambda: None)
            recovery = RecoveryService(replica, transport)
            writer = ConfigurationWriter(replica, recovery, transport, AsyncMock())
            stack.callback(asyncio.create_task(writer.run()).cancel)
            await transport.listen(node.host, node.transport_port)
            nodes.append(ConfigurationNode(transport, replica, writer, recovery))
        for node in nodes:
            assert await node.replica.synchronize_copy()
        yield nodes
