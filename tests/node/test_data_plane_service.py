"""`DataPlaneService` on three nodes in one process, with TLS sockets and stores on disk."""

import asyncio
import contextlib
import threading
import time

import pytest

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.configuration.model import Freshness
from rokstad.context.node_context import NodeContext
from rokstad.context.settings import load_settings, read_radio_key
from rokstad.errors import UnavailableError
from rokstad.net.transport import Transport
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.protocol.inventory import SensorInfo
from rokstad.storage.errors import DiskFullError
from rokstad.storage.store import Store

LINK = "link/0"


class FaultyStore(Store):
    def __init__(self, directory):
        super().__init__(directory)
        self.is_full = False
        self.is_responsive = threading.Event()
        self.is_responsive.set()

    def write(self, *arguments):
        self.is_responsive.wait()
        if self.is_full:
            raise DiskFullError("no space left on device")
        super().write(*arguments)


async def wait_until(condition):
    for _ in range(3000):
        if condition():
            return
        await asyncio.sleep(0.02)
    raise TimeoutError


def elect_owner(contexts, name):
    for context in contexts:
        context.owners = {LINK: name}
        context.notify_listeners()


@contextlib.asynccontextmanager
async def run_services(directory, edit_configuration=lambda base: base, running_count=3):
    """Yield the contexts and services of the running nodes. The first one owns the link."""
    sensors = [SensorInfo("sensor", "dam", LINK, "strain")]
    configuration = create_cluster(directory, sensors, base_port=reserve_base_port(3), node_count=3)
    configuration = edit_configuration(configuration)
    contexts, services, tasks = [], [], []
    try:
        for name in list(configuration.nodes)[:running_count]:
            settings = load_settings(directory / name)
            context = NodeContext(
                settings=settings,
                radio_key=read_radio_key(directory / name),
                transport=Transport(name, settings.credentials, configuration.nodes),
                store=FaultyStore(settings.data_directory / "store"),
                configuration=configuration,
                update_configuration=None,
                confirm_configuration=None,
                has_lease=lambda: True,
                configuration_freshness=Freshness.RECOVERED,
            )
            contexts.append(context)
            services.append(DataPlaneService(context, launcher=None))
            await context.transport.listen("127.0.0.1", configuration.nodes[name].transport_port)
            tasks.append(asyncio.create_task(services[-1].run()))
        elect_owner(contexts, contexts[0].name)
        await wait_until(
            lambda: any(
                each.has_read_quorum or running_count < 3
                for each in services[0].owned_links.values()
            )
        )
        yield contexts, services
        assert not any(task.done() for task in tasks)
    finally:
        for context, task in zip(contexts, tasks, strict=False):
            context.store.is_responsive.set()
            context.transport.close()
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for context in contexts:
            context.store.close()


def test_successor_reads_the_state_and_fences_the_old_owner(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster") as (contexts, services):
            await services[0].write_state(LINK, "key", b"first")
            contexts[0].has_lease = lambda: False
            elect_owner(contexts[1:], contexts[1].name)
            await wait_until(lambda: services[1].owned_links)
            with pytest.raises(UnavailableError, match="own"):
                await services[0].write_state(LINK, "key", b"stale")
            owned = await services[1].confirm_ownership(LINK)
            assert owned.summary.states["key"].value == b"first"
            assert services[0].owned_links == {}

    asyncio.run(run_test())


def test_stalled_disk_of_the_owner_does_not_delay_a_write(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster") as (contexts, services):
            contexts[0].store.is_responsive.clear()
            await services[0].write_state(LINK, "key", b"value")
            summaries = [context.store.get_summary(LINK) for context in contexts]
            assert ["key" in summary.states for summary in summaries] == [False, True, True]

    asyncio.run(run_test())


def test_write_waits_while_a_majority_of_disks_is_full(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster") as (contexts, services):
            contexts[1].store.is_full = contexts[2].store.is_full = True
            write = asyncio.create_task(services[0].write_state(LINK, "key", b"value"))
            await wait_until(lambda: not any(each.is_disk_healthy for each in services[1:]))
            assert not write.done()
            contexts[1].store.is_full = False
            await write
            assert [service.is_disk_healthy for service in services] == [True, True, False]

            contexts[2].store.is_full = False
            await wait_until(lambda: "key" in contexts[2].store.get_summary(LINK).states)

    asyncio.run(run_test())


def test_stall_of_the_event_loop_is_exported_but_is_no_overload(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster") as (_, services):
            time.sleep(0.5)  # noqa: ASYNC251
            await asyncio.sleep(0.2)
            return services[0].load

    monitor = asyncio.run(run_test())
    family = monitor.build_histogram()
    assert next(each.value for each in family.samples if each.name.endswith("_sum")) >= 0.35
    assert monitor.check_load() is None
