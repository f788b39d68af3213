"""The cluster directory follows overlapping and interrupted commands."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import timedelta

import pytest
import uvloop

from rokstad.admin import certificates
from rokstad.admin.administrator import Administrator
from rokstad.admin.directory import ClusterDirectory
from rokstad.net.identities import get_expiry_time
from tests.support.configuration_nodes import start_configuration_nodes


def run_beside_nodes(directory, run_commands):
    async def run_nodes():
        async with start_configuration_nodes(directory, asyncio.Lock()):
            await asyncio.to_thread(run_commands)

    uvloop.run(run_nodes())


def add_node(directory):
    with Administrator(directory, timeout_seconds=60) as administrator:
        return administrator.add_nodes(1)[0].name


def test_overlapping_commands_leave_every_node_in_the_directory(tmp_path, monkeypatch):
    write_nodes, is_started, futures = ClusterDirectory.write_nodes, threading.Event(), []

    def write_after_second_command(*arguments, **options):
        if not is_started.is_set():
            is_started.set()
            futures.append(executor.submit(add_node, tmp_path))
            wait(futures, timeout=2)
        write_nodes(*arguments, **options)

    def run_commands():
        monkeypatch.setattr(ClusterDirectory, "write_nodes", write_after_second_command)
        assert [add_node(tmp_path), futures[0].result()] == ["node-03", "node-04"]

    with ThreadPoolExecutor(1) as executor:
        run_beside_nodes(tmp_path, run_commands)
    assert len(ClusterDirectory(tmp_path).read_nodes()) == 5


def test_repeated_command_completes_an_interrupted_one(tmp_path, monkeypatch):
    def interrupt_command(*_arguments, **_options):
        raise InterruptedError

    def run_commands():
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(ClusterDirectory, "write_nodes", interrupt_command)
            add_node(tmp_path)
        with Administrator(tmp_path, timeout_seconds=60) as administrator:
            assert len(administrator.add_nodes(2)) == 2
        assert [add_node(tmp_path), add_node(tmp_path)] == ["node-03", "node-06"]

    run_beside_nodes(tmp_path, run_commands)
    assert (tmp_path / "node-03/identity.pem").exists()


def test_repeated_replacement_keeps_the_successors_certificate(tmp_path):
    path = tmp_path / "node-03/identity.pem"

    def add_successor():
        with Administrator(tmp_path, timeout_seconds=60) as administrator:
            administrator.add_successor("node-02", "", None)
        return path.read_bytes()

    def run_commands():
        identity = add_successor()
        assert add_successor() == identity
        path.unlink()
        assert add_successor() != identity

    run_beside_nodes(tmp_path, run_commands)


def test_added_node_warns_before_the_gateways_certificate_expires(tmp_path, monkeypatch):
    def run_commands():
        with monkeypatch.context() as patch:
            patch.setattr(certificates, "_IDENTITY_LIFETIME", timedelta(days=200))
            ClusterDirectory(tmp_path).renew_certificates([])
        node_time, gateway_time = (
            get_expiry_time((tmp_path / name / "identity.pem").read_bytes())
            for name in (add_node(tmp_path), "gateway")
        )
        assert abs(node_time - gateway_time) < timedelta(hours=1)

    run_beside_nodes(tmp_path, run_commands)
