"""The radio key of a link that is added during a rotation."""

import asyncio
import hashlib

import pytest

from rokstad.admin.administrator import Administrator
from rokstad.cli.cluster_keys import rotate_radio_key
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.context.settings import read_radio_key
from rokstad.errors import UnavailableError
from rokstad.node.key_service import KEY_STATUS, KeyStatus
from rokstad.protocol.inventory import SensorInfo
from tests.support.configuration_nodes import start_configuration_nodes


def test_new_link_gets_a_radio_key_that_no_link_uses_yet(tmp_path):
    def add_sensor(link, **options):
        with Administrator(tmp_path, timeout_seconds=0) as administrator:
            command = AddSensors((SensorInfo(link, "dam", link, "strain"),))
            return administrator.add_sensors(command, **options).radio_key_indices

    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as nodes:
            digests = {"node-00": b"old", "node-01": b"old"}
            for node, name in zip(nodes, digests, strict=False):

                async def get_key_status(_request, name=name):
                    return KeyStatus(b"", digests[name])

                KEY_STATUS.register_handler(node.transport, get_key_status)
            rotate_radio_key(tmp_path)
            assert await asyncio.to_thread(add_sensor, "link") == {}
            for name in digests:
                with pytest.raises(UnavailableError, match=f"{name}.* did not confirm"):
                    await asyncio.to_thread(add_sensor, "new", is_forced=True)
                digests[name] = hashlib.sha256(read_radio_key(tmp_path / name)).digest()
            with pytest.raises(UnavailableError, match="did not confirm the current radio"):
                await asyncio.to_thread(add_sensor, "new")
            assert await asyncio.to_thread(add_sensor, "new", is_forced=True) == {"new": 1}

    asyncio.run(run_nodes())
