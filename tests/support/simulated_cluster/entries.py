"""The production owner of entries on simulated nodes, and a run that checks it under faults."""

import asyncio
import random
from collections import Counter
from contextlib import ExitStack, closing, suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

from rokstad.configuration.register import Author
from rokstad.delivery.serving.owned import ServedLinks
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.entries import calls
from rokstad.entries.owner import EntryHandlers
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.ownership import events
from rokstad.protocol.seconds import MIN_SECOND
from rokstad.series import entry_checkpoints, part_deletion
from rokstad.series.entry_commits import Load, decode_page
from rokstad.storage.entry_parts import Entries, Run, encode_parts
from tests.support.entry_history import EntryHistory, EntryRead, check_entry_history
from tests.support.simulated_cluster.alarms import SimulatedDataPlane, VirtualLoop
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)
from tests.support.simulated_cluster.faults import FaultInjector
from tests.support.simulated_cluster.node import SimulatedNode
from tests.support.simulated_cluster.validators import validate_history

FAULT_SECONDS = 60
SENSOR_IDS = [f"{LINK}/0", f"{LINK}/1"]


class EntryNode(SimulatedNode):
    """It is also the context and the transport of its services. Its clients are on its loop."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.loop, self.transport, self._handlers = VirtualLoop(self.scheduler), self, {}
        self._tasks = set()

    def start_process(self):
        if self.is_running:
            return
        super().start_process()
        self._data_plane, workers = SimulatedDataPlane(self), WorkerPool("query", 1)
        self.checkpoints = entry_checkpoints.CheckpointUpdater(self.store)
        self.served = ServedLinks(self, self._data_plane, workers)
        delivery = SimpleNamespace(
            served=self.served, query_workers=workers, large_query_workers=workers
        )
        self.entry_handlers = EntryHandlers(self, self._data_plane, delivery)

    def kill_process(self):
        super().kill_process()
        for task in asyncio.all_tasks(self.loop):
            task.cancel()
        while self.loop.run_ready_callbacks():
            pass

    def flush_output(self):
        super().flush_output()
        while self.loop.run_ready_callbacks():
            super().flush_output()
        for task in [each for each in self._tasks if each.done()]:
            self._tasks.remove(task)
            with suppress(UnavailableError, asyncio.CancelledError):
                task.result()

    def may_delete_data(self):
        return True

    def start_client(self, coroutine):
        self._tasks.add(self.loop.create_task(coroutine))

    def register_request_handler(self, channel, handler, *, senders):
        self._handlers[channel] = handler

    async def send_request(self, peer, channel, payload, *, timeout_seconds, is_bulk):
        return await self._handlers[channel](peer, payload)

    async def write_entries(self, write, *, stages=True, commits=True):
        sensor_id, seconds = write.slot.sensor_id, write.slot.seconds
        load = Load(str(write.number), write.kind, Author("kari", 0, "why"), "", write.number)
        entries = Entries(seconds, write.slot.list_values(write.number))
        request = calls.CommitRequest(LINK, load, ())
        if write.kind == "withdrawal":
            request.withdrawn_run = Run(sensor_id, int(seconds[0]), int(seconds[-1]) + 1, 0)
        elif seconds.size < 10:
            request.parts = list(encode_parts([sensor_id], [seconds.size], entries))
        else:
            [part] = encode_parts([sensor_id], [seconds.size], entries)
            if stages:
                await calls.STAGE.send_request(self, self.name, calls.StageRequest(LINK, [part]), 0)
            request.keys = [part.key]
        if not commits:
            return
        if (await calls.COMMIT.send_request(self, self.name, request, 0)).is_refused:
            write.is_refused = True
        else:
            write.confirmed_at = self.scheduler.now

    async def resume_write(self, write, *, stages=True):
        """Like `write_entries`, but a load whose part has been deleted counts as refused."""
        try:
            await self.write_entries(write, stages=stages)
        except InvalidInputError as error:
            assert "has no staged part" in str(error)
            write.is_refused = True

    async def read_entries(self, history):
        started_at = self.scheduler.now
        served = await self.served.confirm_link(LINK)
        for name, rows in (
            await served.entries.read_entries(SENSOR_IDS, MIN_SECOND, 1 << 20)
        ).items():
            history.reads.append(EntryRead(name, started_at, self.scheduler.now, *rows))

    def _handle_event(self, event):
        super()._handle_event(event)
        if isinstance(event, events.LinkEvent):
            self._data_plane._dispatch_event(event)


class EntryCluster(SimulatedCluster):
    node_type = EntryNode

    def close(self):
        for node in self.nodes.values():
            node.kill_process()
            node.loop.close()
        super().close()

    def list_serving_nodes(self):
        """Return every node that considers itself the owner."""
        return [node for node in self.nodes.values() if node.get_owner(LINK)]


def run_entry_seed(seed, *, deletes_parts=False):
    """Return the counts of what the run exercised. A violation raises `AssertionError`.

    With `deletes_parts`, owners sweep all the time, and loads pause between staging and committing.
    """
    rng, history, paused_writes = random.Random(seed), EntryHistory(), []
    replica_count = rng.choice((1, 3, 3, 5, 5))
    node_count = replica_count + rng.randint(0, 2)
    options = ClusterOptions(
        seed=seed,
        replica_count=replica_count,
        node_count=node_count,
        sensor_count=2,
        sample_count=70,
    )
    end_time = FAULT_SECONDS

    def start_deletion_clients(node):
        node.start_client(node.entry_handlers.sweep_parts(LINK))
        if paused_writes and rng.random() < 0.4:
            write = paused_writes.pop(rng.randrange(len(paused_writes)))
            node.start_client(node.resume_write(write, stages=rng.random() < 0.5))
        write = history.begin_write(SENSOR_IDS, rng, cluster.scheduler.now)
        write.slot = write.slot._replace(index=write.slot.index // 4 * 4 + 3)
        paused_writes.append(write)
        node.start_client(node.write_entries(write, commits=False))

    def start_clients():
        for node in cluster.nodes.values():
            if node.is_running:
                with suppress(UnavailableError):
                    node.checkpoints.merge_batch(LINK)
        for node in cluster.list_serving_nodes():
            if deletes_parts:
                start_deletion_clients(node)
            if rng.random() < 0.3:
                node.start_client(node.read_entries(history))
            else:
                write = history.begin_write(SENSOR_IDS, rng, cluster.scheduler.now)
                send_write = node.resume_write if deletes_parts else node.write_entries
                node.start_client(send_write(write))
            node.apply_input(lambda: None)
        if cluster.scheduler.now < end_time:
            # Faults begin just after whole seconds, so that is when writes should be in flight.
            delay = min(rng.expovariate(4), 1 - cluster.scheduler.now % 1 + rng.uniform(0, 0.004))
            cluster.scheduler.call_later(delay, start_clients)

    with ExitStack() as stack:
        for target, replacement in {
            "time.monotonic": lambda: cluster.scheduler.now,
            "time.time": lambda: START_SECOND + cluster.scheduler.now,
            "secrets.token_hex": lambda byte_count: rng.randbytes(byte_count).hex(),
        }.items():
            stack.enter_context(patch(target, replacement))
        # Few commits and rows then exercise the checkpoints, also with commits that surface.
        stack.enter_context(patch.multiple(entry_checkpoints, MERGE_COMMIT_COUNT=4, BLOCK_ROWS=64))
        stack.enter_context(patch.object(part_deletion, "GRACE_SECONDS", 2))
        stack.enter_context(patch("rokstad.entries.owner.PART_DELETION_VERSION", 1))
        cluster = stack.enter_context(closing(EntryCluster(options)))
        start_clients()
        injector = FaultInjector(cluster)
        injector.run_for(FAULT_SECONDS)
        cluster.heal_faults()
        cluster.wait_for_convergence()
        validate_history(cluster.history)
        read_count = len(history.reads)
        # A node that was elected falsely may not have learned of its successor yet.
        cluster.wait_until(lambda: len(cluster.list_serving_nodes()) == 1)
        [owner] = cluster.list_serving_nodes()
        owner.start_client(owner.read_entries(history))
        cluster.wait_until(lambda: len(history.reads) > read_count)
        if deletes_parts:
            cluster.wait_until(partial(_sweep_unnamed_parts, owner), 700)
        headers = owner.store.log.list_chunk_headers(LINK)
        replicas = cluster.coordinator.configuration.placements[LINK].nodes
        read_chunks = partial(_read_entry_chunks, cluster)
        cluster.wait_until(lambda: len(set(map(read_chunks, replicas))) == 1, 700)
        surfaced_count = owner.served.links[LINK].entries.revision - len(
            {each.revision for each in owner.served.links[LINK].entries._index.commits}
        )
    assert not (violations := list(check_entry_history(history))), violations[:3]
    return Counter(
        confirmed=sum(each.confirmed_at < end_time + 60 for each in history.writes),
        refused=sum(each.is_refused for each in history.writes),
        attempts=len(history.writes),
        reads=len(history.reads),
        surfaced=surfaced_count,
        deleted=sum(each.is_tombstone for each in headers),
        renewed=sum(each.has_readings and 0 < each.start < each.end for each in headers),
        faults=injector.counts.total(),
    )


def _sweep_unnamed_parts(owner):
    """Return whether exactly the parts that the commits name are left. Otherwise start a sweep."""
    headers = owner.store.log.list_chunk_headers(LINK)
    pages = owner.store.read_chunks(LINK, [each.key for each in headers if "/page/" in each.key])
    named_keys = {key for page in pages for commit in decode_page(page) for key in commit.parts}
    keys = {each.key for each in headers if "/part/" in each.key and not each.is_tombstone}
    assert named_keys <= keys, "a commit names a deleted part"
    owner.start_client(owner.entry_handlers.sweep_parts(LINK))
    owner.apply_input(lambda: None)
    return keys == named_keys


def _read_entry_chunks(cluster, name):
    periods = cluster.nodes[name].store.log.get_chunk_periods(LINK)
    return frozenset(periods.items())
