"""The radio key of a link that is added during a rotation."""

import asyncio

import pytest

from rokstad.cli.cluster_keys import rotate_radio_key
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import SensorInfo
from rokstad.server.admin.administrator import Administrator
from tests.support.configuration_nodes import start_configuration_nodes


def test_new_link_gets_a_radio_key_that_no_link_uses_yet(tmp_path):
    def add_sensor(link, **options):
        with Administrator(tmp_path, timeout_seconds=0) as administrator:
            command = AddSensors((SensorInfo(link, "dam", link, "strain"),))
            return administrator.add_sensors(command, **options).radio_key_indices

    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()):
            rotate_radio_key(tmp_path)
            assert await asyncio.to_thread(add_sensor, "link") == {}
            with pytest.raises(UnavailableError, match="did not confirm the current radio"):
                await asyncio.to_thread(add_sensor, "new")
            assert await asyncio.to_thread(add_sensor, "new", is_forced=True) == {"new": 1}

    asyncio.run(run_nodes())
