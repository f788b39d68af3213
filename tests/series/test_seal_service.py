"""Streams across a change of device, on real data planes whose owner commits the seals."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from rokstad.configuration.sensor_changes import abandon_backlogs, reinstall_sensors
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.node import replica_waits
from rokstad.node.recoveries import RecoveryService
from rokstad.node.sealing import SealService
from rokstad.ownership.events import OwnedLink, OwnershipStarted
from rokstad.protocol.records import LinkSummary, LostRange, SeriesStart
from rokstad.storage.summary import SEALED_GENERATION_KEY, encode_generation
from tests.node.test_data_plane_service import LINK, run_services, wait_until
from tests.support.delivery import create_block, list_rows


def replace_sensor(configuration):
    return reinstall_sensors(configuration, ["sensor"], 10)


def replace_and_abandon_sensor(configuration):
    configuration = replace_sensor(configuration)
    return abandon_backlogs(configuration, configuration.links[LINK][:1], None)


@contextlib.asynccontextmanager
async def run_delivery(contexts, data_plane):
    """Run the first node's delivery and seals. Each edit of the configuration reaches all nodes."""

    async def update_configuration(edit):
        edited = edit(base := contexts[0].configuration)
        for context in contexts:
            context.configuration = replace(edited, generation=base.generation + 1)
            context.notify_listeners()

    context = contexts[0]
    context.update_configuration = update_configuration
    context.confirm_configuration = AsyncMock(return_value=True)
    service = DeliveryService(context, data_plane)
    service.served.handle_event(OwnershipStarted(LINK, data_plane.owned_links[LINK]))
    sealer = SealService(context, data_plane, service.served)
    recoveries = RecoveryService(context, service.served)
    tasks = [asyncio.create_task(each.run()) for each in (service, sealer, recoveries)]
    try:
        yield service
        assert not any(task.done() for task in tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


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


def test_owner_commits_a_seal_that_excludes_later_readings(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster", replace_sensor) as nodes:
            data_plane = nodes[1][0]
            await write_readings(data_plane, 12)
            async with run_delivery(nodes[0], data_plane) as service:
                assert await read_values(service, 20) == [1] * 12 + [2] * 8
                await data_plane.write_records(LINK, [create_block(0, 12, [1] * 20)])
                assert await read_values(service, 20) == [1] * 12 + [2] * 8

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("edit_configuration", "old_end"), [(replace_sensor, 10), (replace_and_abandon_sensor, 7)]
)
@pytest.mark.parametrize("running_count", [3, 2])
def test_replica_wait_is_raised_while_a_stream_waits_at_a_change_of_device(
    tmp_path, monkeypatch, edit_configuration, old_end, running_count
):
    """Two replicas that restart without the third may both lack readings that it holds."""
    monkeypatch.setattr(replica_waits, "_MIN_WAIT_SECONDS", 0.1)

    async def run_test():
        async with run_services(tmp_path / "cluster", edit_configuration, running_count) as nodes:
            context, data_plane = nodes[0][0], nodes[1][0]
            await write_readings(data_plane, old_end)
            async with run_delivery(nodes[0], data_plane) as service:
                waits = replica_waits.ReplicaWaits(context, service)
                owned = data_plane.owned_links[LINK]
                task = asyncio.create_task(waits.run())
                if running_count == 3:
                    expected = [1] * old_end + ["lost"] * (10 - old_end) + [2] * 10
                    assert await read_values(service, 20) == expected
                    assert not waits.get_conditions(owned)
                else:
                    await wait_until(lambda: waits.get_conditions(owned))
                    if old_end == 10:
                        assert await read_values(service, old_end) == [1] * old_end
                    with pytest.raises(TimeoutError):
                        await read_values(service, old_end + 1, 1)
                    # The alarm clears with the recovery, although the link has no gateway.
                    assert owned.second is None
                    monkeypatch.setattr(replica_waits, "has_undecided_change", lambda *_: False)
                    await wait_until(lambda: waits.get_conditions(owned) == [])
                task.cancel()

    asyncio.run(run_test())


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="N115: only a recovered majority decides a new end"
)
def test_stream_passes_a_new_end_while_a_replica_is_absent(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster", replace_sensor, 2) as nodes:
            data_plane = nodes[1][0]
            await write_readings(data_plane, 10)
            async with run_delivery(nodes[0], data_plane) as service:
                assert await read_values(service, 20, 2) == [1] * 10 + [2] * 10

    asyncio.run(run_test())


def test_new_owner_ends_a_replica_wait_without_link_time():
    waits = replica_waits.ReplicaWaits(Mock(), Mock())
    waits._wait_starts[LINK] = None
    assert waits.get_conditions(OwnedLink(LINK, Mock(), LinkSummary(), has_read_quorum=True)) == []


@pytest.mark.parametrize("running_count", [3, 2])
def test_generation_of_an_undone_seal_stops_streams_only_without_a_recovered_majority(
    tmp_path, running_count
):
    async def run_test():
        async with run_services(tmp_path / "cluster", running_count=running_count) as nodes:
            data_plane = nodes[1][0]
            await data_plane.write_records(LINK, [SeriesStart(0, 0), create_block(0, 0, [1])])
            await data_plane.write_state(LINK, SEALED_GENERATION_KEY, encode_generation(50))
            async with run_delivery(nodes[0], data_plane) as service:
                if running_count == 3:
                    assert await read_values(service, 1) == [1]
                else:
                    with pytest.raises(TimeoutError):
                        await read_values(service, 1, 2)

    asyncio.run(run_test())


def test_owner_begins_a_revision_for_readings_of_lost_seconds(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster") as (contexts, data_planes):
            await data_planes[0].write_records(LINK, [SeriesStart(0, 0), LostRange(0, 0, 3)])
            async with run_delivery(contexts, data_planes[0]) as service:
                assert await read_values(service, 3) == ["lost"] * 3
                await data_planes[0].write_records(LINK, [create_block(0, 0, [1, 1])])
                assert await read_values(service, 3) == [1, 1, "lost"]
                assert contexts[0].configuration.register_revision == 1

    asyncio.run(run_test())
