"""Streams across a change of device, on real data planes whose owner records the final end."""

import asyncio
import contextlib
import functools

import pytest

from rokstad.configuration.sensor_changes import abandon_backlogs, reinstall_sensors
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.selection import Selection
from rokstad.errors import UnavailableError
from rokstad.protocol.records import ALL_BACKLOGS, DEFERRED_BACKLOGS_KEY, SeriesStart
from rokstad.replication import collector_driver
from rokstad.replication.events import OwnershipStarted
from rokstad.server.delivery.service import DeliveryService
from tests.server.test_data_plane_service import LINK, run_services, wait_until
from tests.support.delivery import create_block, list_rows


def replace_sensor(configuration, **options):
    return reinstall_sensors(configuration, ["sensor"], 10, **options)


def replace_and_abandon_sensor(configuration, **options):
    configuration = replace_sensor(configuration, **options)
    return abandon_backlogs(configuration, configuration.links[LINK][:1], None)


@contextlib.asynccontextmanager
async def run_delivery(context, data_plane):
    service = DeliveryService(context, data_plane)
    service.served.handle_event(OwnershipStarted(LINK, data_plane.owned_links[LINK]))
    task = asyncio.create_task(service.run())
    try:
        yield service
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


async def write_readings(data_plane, old_end):
    """Store the old device's value 1 up to `old_end`, and its successor's value 2 up to 20."""
    old, new = create_block(0, 0, [1] * old_end), create_block(1, 10, [2] * 10)
    await data_plane.write_records(LINK, [SeriesStart(0, 0), old, SeriesStart(1, 10), new])


async def read_values(service, row_count, timeout_seconds=30):
    """Return the rounded value, or else the state, of the first rows of a new stream."""
    rows = []
    async with (
        asyncio.timeout(timeout_seconds),
        contextlib.aclosing(service.follow_stream(Cursor(Selection()))) as stream,
    ):
        while len(rows) < row_count:
            rows += list_rows([(await anext(stream)).readings])
    return [round(row[2]) if row[3] == "ok" else row[3] for row in rows]


@pytest.fixture(autouse=True)
def _shorten_gateway_timeout(monkeypatch):
    monkeypatch.setattr(collector_driver, "_GATEWAY_TIMEOUT_SECONDS", 0.2)


@pytest.mark.parametrize("running_count", [3, 2])
def test_owner_records_a_final_end_that_excludes_later_readings(tmp_path, running_count):
    async def run_test():
        async with run_services(tmp_path / "cluster", replace_sensor, running_count) as nodes:
            context, data_plane = nodes[0][0], nodes[1][0]
            await write_readings(data_plane, 12)
            async with run_delivery(context, data_plane) as service:
                assert await read_values(service, 20) == [1] * 12 + [2] * 8
                await data_plane.write_records(LINK, [create_block(0, 12, [1] * 20)])
                assert await read_values(service, 20) == [1] * 12 + [2] * 8

    asyncio.run(run_test())


def test_stream_passes_an_abandoned_backlog_while_a_replica_is_absent(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster", replace_and_abandon_sensor, 2) as nodes:
            context, data_plane = nodes[0][0], nodes[1][0]
            await write_readings(data_plane, 7)
            async with run_delivery(context, data_plane) as service:
                assert await read_values(service, 20) == [1] * 7 + ["lost"] * 3 + [2] * 10

    asyncio.run(run_test())


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="N164: a provisional end needs a configuration change"
)
def test_stream_passes_an_abandoned_backlog_while_changes_are_refused(tmp_path):
    async def refuse_change(*_arguments, **_options):
        raise UnavailableError("a node is absent")

    async def run_test():
        edit_configuration = functools.partial(replace_and_abandon_sensor, is_provisional=True)
        async with run_services(tmp_path / "cluster", edit_configuration, 2) as nodes:
            context, data_plane = nodes[0][0], nodes[1][0]
            context.update_configuration = refuse_change
            await write_readings(data_plane, 7)
            await wait_until(lambda: data_plane.owned_links[LINK].has_intact_quorum)
            async with run_delivery(context, data_plane) as service:
                assert await read_values(service, 7) == [1] * 7
                assert await read_values(service, 20, 3) == [1] * 7 + ["lost"] * 3 + [2] * 10

    asyncio.run(run_test())


def test_evidence_of_a_rollback_ends_an_intact_quorum(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster", running_count=2) as (_, services):
            owned = services[0].owned_links[LINK]
            await wait_until(lambda: owned.has_intact_quorum)
            await services[0].write_state(LINK, DEFERRED_BACKLOGS_KEY, ALL_BACKLOGS)
            await wait_until(lambda: not owned.has_intact_quorum)
            assert not owned.has_read_quorum

    asyncio.run(run_test())
