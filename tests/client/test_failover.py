"""Consumers of three real nodes that are paused and killed. The tests share one cluster."""

import signal
from concurrent.futures import ThreadPoolExecutor

import httpx
import numpy as np
import pyarrow as pa
import pytest

from rokstad.client.export import write_result
from rokstad.delivery.formats import JsonEncoder
from rokstad.errors import UnavailableError
from tests.support import preloaded
from tests.support.preloaded import LONG_SECONDS, START


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("failover") / "cluster"
    with preloaded.start_preloaded_cluster(directory, node_count=3) as started:
        yield started


@pytest.fixture
def disable_packing(monkeypatch):
    """A packed result would be in the socket's buffers before its node fails."""
    monkeypatch.setattr("rokstad.delivery.packed_readings.PACKING_VERSION", "none")


def connect_to_node_first(cluster, name, monkeypatch):
    """Return a client of all nodes that begins with node `name`."""
    with monkeypatch.context() as patch:
        patch.setattr("random.randrange", lambda _: cluster.list_nodes().index(name))
        return cluster.create_client()


def check_long_series(table):
    offsets = table["timestamp"].cast(pa.int64()).to_numpy() // 1_000_000 - START
    assert np.array_equal(offsets, np.arange(LONG_SECONDS))
    assert np.abs(table["value"].to_numpy() - offsets).max() <= 0.05


def test_stream_leaves_a_paused_node_with_no_gap_or_repeat(cluster, monkeypatch):
    paused = cluster.get_owner("long")
    with connect_to_node_first(cluster, paused, monkeypatch) as client:
        stream = client.stream_readings(sensor="long")
        tables = [next(batch.readings for batch in stream if batch.readings.num_rows)]
        cluster.signal_nodes(signal.SIGSTOP, paused)
        try:
            while sum(map(len, tables)) < LONG_SECONDS:
                tables.append(next(stream).readings)
        finally:
            cluster.signal_nodes(signal.SIGCONT, paused)
    check_long_series(pa.concat_tables(tables))


@pytest.mark.parametrize("is_started", [False, True])
@pytest.mark.usefixtures("disable_packing")
def test_query_leaves_a_paused_node_before_its_timeout(cluster, monkeypatch, is_started):
    monkeypatch.setattr("rokstad.client.api._QUERY_TIMEOUT_SECONDS", 3600)
    cluster.wait_until_healthy()
    paused = cluster.get_owner("long")
    with (
        connect_to_node_first(cluster, paused, monkeypatch) as client,
        ThreadPoolExecutor(1) as executor,
    ):
        client.get_links()
        result = client.iterate_readings(sensor="long")
        batches = [next(result)] if is_started else []
        cluster.signal_nodes(signal.SIGSTOP, paused)
        try:
            batches += executor.submit(list, result).result(timeout=60)
        finally:
            cluster.signal_nodes(signal.SIGCONT, paused)
    check_long_series(pa.Table.from_batches([batch.readings for batch in batches]))


def test_packed_result_continues_after_a_lost_connection(cluster, monkeypatch):
    def fail_once(*_arguments):
        monkeypatch.undo()
        raise httpx.ReadError("connection reset")

    with cluster.create_client() as client:
        result = client.iterate_readings(sensor="long")
        batches = [next(result)]
        monkeypatch.setattr("rokstad.delivery.packed_readings.unpack_readings", fail_once)
        batches += result
    assert len(batches) > 1 and batches[-1].remaining_row_count == 0
    check_long_series(pa.Table.from_batches([batch.readings for batch in batches]))


@pytest.mark.usefixtures("disable_packing")
def test_query_survives_one_killed_node_and_fails_visibly_after_two(cluster, monkeypatch, tmp_path):
    cluster.wait_until_healthy()
    owner = cluster.get_owner("long")
    with connect_to_node_first(cluster, owner, monkeypatch) as client:
        result = client.iterate_readings(sensor="long")
        batches = [next(result)]
        cluster.kill_nodes(owner)
        batches += result
    check_long_series(pa.Table.from_batches([batch.readings for batch in batches]))

    owner = cluster.get_owner("long")
    [survivor] = cluster.processes.keys() - {owner}

    def kill_owner_once(_row_count, _total_row_count):
        cluster.kill_nodes(*cluster.processes.keys() & {owner})

    with (
        cluster.create_client(survivor, retry_seconds=0) as client,
        preloaded.create_http_client(cluster, survivor) as http,
        http.stream("GET", "/api/v1/readings?sensor=long&format=csv") as response,
    ):
        batches = client.iterate_readings(sensor="long")
        with pytest.raises(UnavailableError):
            write_result(tmp_path / "x.json", batches, JsonEncoder(), kill_owner_once)
        assert list(tmp_path.iterdir()) == []
        assert response.status_code == 200
        with ThreadPoolExecutor(1) as executor:
            refusal = executor.submit(http.get, "/api/v1/readings?sensor=a")
            with pytest.raises(httpx.RemoteProtocolError):
                response.read()
        assert refusal.result().status_code == 503
        assert not client.get_cluster().is_healthy
