"""Streams across a change of device, on real data planes whose owner records the final end."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from rokstad.configuration.sensor_changes import abandon_backlogs, reinstall_sensors, retire_sensors
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.errors import UnavailableError
from rokstad.node import replica_waits
from rokstad.node.installations import InstallationService, _survey_installations
from rokstad.ownership.events import OwnedLink, OwnershipStarted
from rokstad.protocol.records import SeriesStart
from tests.node.test_data_plane_service import LINK, run_services, wait_until
from tests.support.delivery import DeliveryHarness, create_block, create_sensor, list_rows


def replace_sensor(configuration):
    return reinstall_sensors(configuration, ["sensor"], 10)


def replace_and_abandon_sensor(configuration):
    configuration = replace_sensor(configuration)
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


def test_owner_records_a_final_end_that_excludes_later_readings(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster", replace_sensor) as nodes:
            context, data_plane = nodes[0][0], nodes[1][0]
            await write_readings(data_plane, 12)
            async with run_delivery(context, data_plane) as service:
                assert await read_values(service, 20) == [1] * 12 + [2] * 8
                await data_plane.write_records(LINK, [create_block(0, 12, [1] * 20)])
                assert await read_values(service, 20) == [1] * 12 + [2] * 8

    asyncio.run(run_test())


def test_owner_confirms_the_end_of_a_retired_sensor_again_after_later_readings(tmp_path):
    def retire_sensor(configuration):
        return retire_sensors(configuration, ["sensor"], 10)

    async def run_test():
        async with run_services(tmp_path / "cluster", retire_sensor) as nodes:
            context, data_plane = nodes[0][0], nodes[1][0]
            async with run_delivery(context, data_plane) as service:
                source = service.served.links[LINK].source
                for end in 10, 12:
                    block = create_block(0, 0, [1] * end)
                    await data_plane.write_records(LINK, [SeriesStart(0, 0), block])
                    await wait_until(lambda end=end: source.get_series(0).confirmed_end == end)
                    assert await read_values(service, end) == [1] * end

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
            async with run_delivery(context, data_plane) as service:
                waits, owned = replica_waits.ReplicaWaits(service), data_plane.owned_links[LINK]
                task = asyncio.create_task(waits.run())
                if running_count == 3:
                    expected = [1] * old_end + ["lost"] * (10 - old_end) + [2] * 10
                    assert await read_values(service, 20) == expected
                    assert not waits.get_findings(owned)
                else:
                    await wait_until(lambda: waits.get_findings(owned))
                    assert await read_values(service, old_end) == [1] * old_end
                    with pytest.raises(TimeoutError):
                        await read_values(service, old_end + 1, 1)
                    # The alarm clears with the recovery, although the link has no gateway.
                    assert owned.second is None
                    monkeypatch.setattr(replica_waits, "has_undecided_change", lambda *_: False)
                    await wait_until(lambda: waits.get_findings(owned) == [])
                task.cancel()

    asyncio.run(run_test())


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="N115: only a recovered majority decides a new end"
)
def test_stream_passes_a_new_end_while_a_replica_is_absent(tmp_path):
    async def run_test():
        async with run_services(tmp_path / "cluster", replace_sensor, 2) as nodes:
            context, data_plane = nodes[0][0], nodes[1][0]
            await write_readings(data_plane, 10)
            async with run_delivery(context, data_plane) as service:
                assert await read_values(service, 20, 2) == [1] * 10 + [2] * 10

    asyncio.run(run_test())


def test_move_whose_device_has_not_reported_raises_no_replica_wait():
    old = create_sensor("a", "x", 0, valid_until=10)
    harness = DeliveryHarness(
        [old, create_sensor("a", "y", 0, valid_from=10, is_start_provisional=True)]
    )
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1] * 10))
    harness.commit_records("x", harness.get_series(old).build_final_end(1))
    assert not replica_waits.has_undecided_change(harness.sources["x"], harness.catalog, 100)


def test_replica_wait_is_raised_while_the_owner_of_a_successor_surveys_the_link(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(replica_waits, "_MIN_WAIT_SECONDS", 0)
    monkeypatch.setattr(replica_waits, "_CHECK_INTERVAL_SECONDS", 0.05)

    async def run_test():
        async with run_services(tmp_path / "cluster", lambda each: each, 2) as nodes:
            context, data_plane = nodes[0][0], nodes[1][0]
            async with run_delivery(context, data_plane) as service:
                installations = InstallationService(context, service)
                waits, owned = replica_waits.ReplicaWaits(service), data_plane.owned_links[LINK]
                task = asyncio.create_task(waits.run())
                await _survey_installations(context, owned.sensors[:1])
                await asyncio.sleep(0.2)
                assert not waits.get_findings(owned)
                with pytest.raises(UnavailableError, match="no recovered majority"):
                    await installations._gather_predecessors(owned.sensors[:1], 5)
                await wait_until(lambda: waits.get_findings(owned))
                monkeypatch.setattr(replica_waits, "_SURVEY_EXPIRY_SECONDS", 0)
                await wait_until(lambda: waits.get_findings(owned) == [])
                task.cancel()

    asyncio.run(run_test())


def test_new_owner_ends_a_replica_wait_without_link_time():
    waits = replica_waits.ReplicaWaits(Mock())
    waits._wait_starts[LINK] = None
    assert waits.get_findings(OwnedLink(LINK, Mock(), Mock(), has_read_quorum=True)) == []
