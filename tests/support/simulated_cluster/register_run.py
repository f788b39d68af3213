"""One seeded run with register commands, seals and faults, checked against `SeriesModel`."""

import random
from collections import Counter
from contextlib import closing, suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_changes import apply_seals, index_installations
from rokstad.configuration.sensor_commands import EndInstallations
from rokstad.delivery.columns import encode_columns
from rokstad.delivery.cursor import Cursor, decode_cursor, encode_cursor
from rokstad.delivery.query import QueryPlan
from rokstad.delivery.reader import read_blocks, read_symbols
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.serving.calls import compute_inventory_checksum
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import RokstadError, UnavailableError
from rokstad.series.corrections import Inclusion, include_readings, report_installation
from rokstad.series.seal_log import extend_seal_log
from rokstad.series.seals import compute_seals
from rokstad.simulation.field import LinkField
from rokstad.storage.summary import SEALED_GENERATION_KEY
from tests.support.delivery import list_rows
from tests.support.series_model import SeriesModel
from tests.support.simulated_cluster.cluster import START_SECOND, ClusterOptions, SimulatedCluster
from tests.support.simulated_cluster.faults import FaultInjector
from tests.support.simulated_cluster.node import RADIO_KEY
from tests.support.simulated_cluster.validators import validate_configurations

_FAULT_SECONDS, _SAMPLE_COUNT, _COMMAND_COUNT = 70, 100, 5
_INTERVAL_SECONDS = 0.7
_AUTHOR = Author("admin", 1)


def seal_installations(cluster, node, link, commit_delay_seconds=0.0):
    """Make one attempt at the steps of `SealService` on the owner `node`."""
    owner, source = node.get_owner(link), node.sources[link]
    owned = owner.publisher.owned
    seals = compute_seals(source.unsealed, owned.summary)
    value = extend_seal_log(owned.summary, node.configuration.generation, seals)

    def commit_seals():
        edit = partial(apply_seals, seals=compute_seals(source.unsealed, owned.summary))
        submit_edit = partial(cluster.coordinator.submit_edit, node.name, edit)
        cluster.scheduler.call_later(commit_delay_seconds, submit_edit)

    is_due = source.unsealed and owned.has_read_quorum and not owner.writer.is_congested
    if is_due and source.has_all_seals(node.configuration):
        confirm = partial(owner.confirm_ownership, commit_seals)
        node.apply_input(partial(owner.write_state, SEALED_GENERATION_KEY, value, confirm))


class RegisterRun:
    """Every future device samples from the start and stays on the air, with its own values."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster, self._rng = cluster, cluster.scheduler.rng
        self.model, self.counts, self.is_operating = SeriesModel(), Counter[str](), True
        self._cursor, self._next_command_time = encode_cursor(Cursor(Selection())), 10.0
        self._commands, future = [], cluster.initial_configuration
        self._sensor_ids = [each.sensor_id for link in future.links.values() for each in link]
        for index in range(_COMMAND_COUNT):
            sensor_ids = (self._rng.choice(self._sensor_ids[:3]),)
            fields = SensorFields(link=self._rng.choice(cluster.links))
            create_command = partial(
                EndInstallations, "moved", sensor_ids, author=_AUTHOR, fields=fields,
                installation_id=index + 1,
            )  # fmt: skip
            self._commands.append(create_command)
            future = create_command(second=index + 1).apply_to(future)
        for index, link in enumerate(cluster.links):
            self._install_devices(link, future, 1000 * index)
        cluster.clients.is_enabled = cluster.site.checks_beacons = False
        cluster.scheduler.call_later(_INTERVAL_SECONDS, self._run_round)

    def _install_devices(self, link, future, offset):
        radio = self._cluster.options.radio
        config = future.build_link_config(link, RADIO_KEY, radio.budget)
        sensors = tuple(replace(each, valid_from=None, valid_until=None) for each in config.sensors)
        samples = offset + 100.0 * np.arange(len(sensors)) + np.arange(_SAMPLE_COUNT)[:, None] % 7
        self._cluster.site.fields[link] = LinkField(
            replace(config, sensors=sensors), radio=radio, events=[], start=START_SECOND,
            seed=self._rng.getrandbits(32), chunks=iter([samples]),
        )  # fmt: skip

    def _run_round(self):
        cluster, rng = self._cluster, self._rng
        cluster.scheduler.call_later(_INTERVAL_SECONDS, self._run_round)
        for link in cluster.links:
            for node in self._list_owners(link):
                seal_installations(cluster, node, link, rng.choice((0.0, 0.0, 3.0)))
        node = rng.choice(list(cluster.nodes.values()))
        with suppress(UnavailableError):
            self.poll_stream(node.configuration)
        with suppress(UnavailableError):
            self.read_query(node.configuration, rng.choice(self._sensor_ids[:3]))
        if self.is_operating and cluster.scheduler.now >= self._next_command_time:
            self._next_command_time = cluster.scheduler.now + rng.expovariate(1 / 2)
            with suppress(UnavailableError):
                rng.choice([self._end_installation, self._include_readings])(node)

    def _list_owners(self, link):
        """Return every node that considers itself the owner, stale ones too."""
        nodes = self._cluster.nodes.values()
        return [node for node in nodes if node.get_owner(link) and link in node.sources]

    def _choose_owner(self, link):
        if not (nodes := self._list_owners(link)):
            raise UnavailableError(link)
        node = self._rng.choice(nodes)
        return node, node.sources[link], node.get_owner(link).publisher.owned.has_read_quorum

    def _submit_edit(self, node, edit):
        def apply_edit(base):
            with suppress(RokstadError):
                return edit(base)
            return base

        self._cluster.coordinator.submit_edit(node.name, apply_edit)

    def _end_installation(self, node):
        """The command is dated up to 15 s in the past, as if it had been delayed."""
        second = self._cluster.site.fields[self._cluster.links[0]].second - self._rng.randrange(15)
        options = {"second": second, "abandons_backlog": self._rng.random() < 0.5}

        def apply_next_command(base):
            index = sum(map(len, base.links.values())) - len(self._sensor_ids)
            return (
                self._commands[index](**options).apply_to(base) if index < _COMMAND_COUNT else base
            )

        self._submit_edit(node, apply_next_command)

    def _include_readings(self, node):
        sensor_id = self._rng.choice(self._sensor_ids[:3])
        chain = index_installations(node.configuration, [sensor_id])[sensor_id]
        reports = [
            report_installation(self._choose_owner(each.link)[1].get_series(each.address))
            for each in chain
        ]
        sensor = self._rng.choice([each.sensor for each in reports if each.excluded] or chain)
        start = START_SECOND + self._rng.randrange(_FAULT_SECONDS)
        inclusion = Inclusion(sensor.link, sensor.address, self._rng.choice((None, start)))

        def apply_inclusion(base):
            edited = include_readings(base, reports, inclusion, _AUTHOR)
            self.model.record_correction()
            return edited

        self._submit_edit(node, apply_inclusion)

    def poll_stream(self, configuration):
        """Resume the one stream on a node with `configuration`, and poll each link once."""
        revision, deltas = configuration.register_revision, {}
        catalog = Catalog(configuration.links, configuration.generation, revision)
        stream = OrderedStream(decode_cursor(self._cursor), catalog)
        for link in filter(self._list_owners, stream.links):
            (node, source, has_read_quorum), poll = (
                self._choose_owner(link),
                stream.build_poll(link),
            )
            if source.accepts_poll(poll, node.configuration):
                delta, plans, _ = source.plan_poll(poll, 10_000, has_read_quorum=has_read_quorum)
                delta.blocks += read_blocks(node.store, link, plans)
                deltas[link] = delta
        rows, checkpoint = list_rows([stream.apply_deltas(deltas)]), stream.build_checkpoint()
        self.model.record_stream(checkpoint.revision, checkpoint.changed, rows)
        self.counts.update(f"streamed_{row[3]}" for row in rows)
        self._cursor = checkpoint.cursor

    def read_query(self, configuration, sensor_id):
        """Return all rows of a sensor, with the checks of the owners' handlers."""
        chain, extents, owners = index_installations(configuration, [sensor_id])[sensor_id], {}, {}
        for sensor in chain:
            node, source, has_read_quorum = owners[sensor.link] = self._choose_owner(sensor.link)
            may_serve_rows = source.may_serve_rows(node.configuration)
            series = source.get_series(sensor.address)
            checksums = {
                compute_inventory_checksum([each], [0]) for each in (sensor, series.sensor)
            }
            if not (
                len(checksums) == 1
                and has_read_quorum
                and may_serve_rows
                and series.is_sealed(MIN_SECOND, MAX_SECOND)
            ):
                raise UnavailableError(sensor.link)
            extent = series.find_extent(MIN_SECOND, MAX_SECOND)
            extents.setdefault(sensor.link, {})[sensor.address] = extent
        rows = []
        for page in QueryPlan(chain, extents, (MIN_SECOND, MAX_SECOND), None).iterate_pages():
            replies = {}
            for request in page.build_requests():
                node, source, _ = owners[request.link]
                plans = source.plan_spans(request)
                replies[request.link] = encode_columns(
                    [read_symbols(node.store, request.link, plans)]
                )
            rows += list_rows([page.build_batch(replies)])
        self.model.record_query(configuration.register_revision, rows)
        self.counts["queries"] += 1
        return rows

    def validate_final_state(self):
        """Wait until the stream has the last sample of every sensor, and compare it."""
        cluster, rows = self._cluster, []

        def is_complete():
            rows.clear()
            with suppress(UnavailableError):
                for sensor_id in self._sensor_ids:
                    rows.extend(self.read_query(cluster.coordinator.configuration, sensor_id))
            final = {row[0] for row in rows if row[1] == START_SECOND + _SAMPLE_COUNT - 1}
            return len(final) == len(self._sensor_ids) and all(r[3] != "undecoded" for r in rows)

        for _ in range(100):
            cluster.run_for(3)
            if is_complete():
                break
        assert is_complete(), "the queries are still incomplete 300 s after the faults"
        cluster.run_for(15)
        self.model.validate_final_query(rows)
        configuration = cluster.coordinator.configuration
        sensors = [each for link in configuration.links.values() for each in link]
        self.counts["commands"] = len(sensors) - len(self._sensor_ids)
        self.counts["corrections"] = configuration.register_revision
        for sensor in sensors:
            series = self._choose_owner(sensor.link)[1].get_series(sensor.address)
            self.counts["excluded_ranges"] += len(series.list_excluded())


def run_register_seed(seed: int) -> Counter[str]:
    """Return the counts of what the run exercised. A violation raises `AssertionError`."""
    replica_count = random.Random(seed).choice((3, 3, 5))
    options = ClusterOptions(
        seed=seed, node_count=replica_count, replica_count=replica_count, link_count=2,
        sensor_count=3, sample_count=_SAMPLE_COUNT,
    )  # fmt: skip
    with closing(SimulatedCluster(options)) as cluster:
        run = RegisterRun(cluster)
        FaultInjector(cluster).run_for(_FAULT_SECONDS)
        cluster.heal_faults()
        cluster.clients.is_enabled = run.is_operating = False
        run.validate_final_state()
        validate_configurations(cluster.history)
    return run.counts
