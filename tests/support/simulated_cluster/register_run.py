"""One seeded run with commands, second devices, a restore and faults, against `SeriesModel`."""

import itertools
import random
from collections import Counter
from collections.abc import Sequence
from contextlib import closing, suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.rules import LimitRule
from rokstad.configuration.incarnations import Recovery, create_first_generation
from rokstad.configuration.local_copy import AcceptorState, CopyUpdate
from rokstad.configuration.model import Incarnation
from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_changes import abandon_backlogs, apply_seals, index_installations
from rokstad.configuration.sensor_commands import EndInstallations
from rokstad.delivery.cursor import Cursor, decode_cursor, encode_cursor
from rokstad.delivery.query import QueryPlan
from rokstad.delivery.reader import read_blocks, read_symbols
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.serving.calls import compute_inventory_checksum
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import RokstadError, UnavailableError
from rokstad.protocol.records import UNVERIFIED_RATES_KEY, StateRecord
from rokstad.replication.coverage import list_sensor_ranges
from rokstad.series.branch_inclusions import find_downtime_ends
from rokstad.series.corrections import Inclusion, include_readings, report_installation
from rokstad.series.register import get_installed_range
from rokstad.series.seal_log import extend_seal_log
from rokstad.series.seals import compute_seals
from rokstad.simulation.field import LinkField
from rokstad.storage.columns import encode_columns
from rokstad.storage.summary import SEALED_GENERATION_KEY
from tests.support.delivery import list_rows
from tests.support.series_model import SeriesModel
from tests.support.simulated_cluster.alarms import check_notifications, open_alarm_cluster
from tests.support.simulated_cluster.cluster import START_SECOND, ClusterOptions, SimulatedCluster
from tests.support.simulated_cluster.faults import FaultInjector
from tests.support.simulated_cluster.flashes import FlashSlot
from tests.support.simulated_cluster.node import RADIO_KEY
from tests.support.simulated_cluster.validators import validate_configurations

_FAULT_SECONDS, _SAMPLE_COUNT, _COMMAND_COUNT = 70, 100, 5
_LAST_SECOND = START_SECOND + _SAMPLE_COUNT - 5
_INTERVAL_SECONDS = 0.7
# Every value is above the first limit, and those of the second link are above both.
_RULE = LimitRule(name="limit", high=-1, high_high=898.5, hysteresis=0.2)
_AUTHOR = Author("admin", 1)
_RESTORED_INCARNATION = Incarnation(1000, 1)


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

    # A stored generation above the newest one is from before a restore, and is lowered.
    is_newest = node.configuration is cluster.coordinator.configuration
    is_due = source.unsealed if source.has_all_seals(node.configuration) else is_newest
    if is_due and owned.has_read_quorum and not owner.writer.is_congested:
        confirm = partial(owner.confirm_ownership, commit_seals)
        node.apply_input(partial(owner.write_state, SEALED_GENERATION_KEY, value, confirm))


class RegisterRun:
    """Every future device samples from the start and stays on the air, with its own values."""

    def __init__(self, cluster: SimulatedCluster, device_events: Sequence[str]) -> None:
        """`device_events` are the methods of `FlashSlot` that the run calls."""
        self._cluster, self._rng = cluster, cluster.scheduler.rng
        self.model, self.counts, self.is_operating = SeriesModel(), Counter[str](), True
        self._cursor, self._next_command_time = encode_cursor(Cursor(Selection())), 10.0
        self._device_events, self._slots, self._max_command_count = device_events, {}, 0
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
        for each in sensors:
            field = self._cluster.site.fields[link]
            self._slots[link, each.address] = FlashSlot(field, each.address, self._rng)

    def restore_backup(self, configuration, stores):
        """Replace every disk, as `restore` does, and begin an incarnation."""
        cluster = self._cluster
        validate_configurations(cluster.history)
        self._max_command_count = self._count_commands(cluster.coordinator.configuration)
        cluster.heal_faults()
        first = create_first_generation(configuration, _RESTORED_INCARNATION, Recovery(), 1)
        # `Coordinator.submit_edit` records no ancestors.
        stored = CopyUpdate(AcceptorState(), replace(first, ancestor_hashes=b""))
        # These stand for the clocks, from which real nodes derive epochs above the earlier ones.
        nodes = cluster.nodes.values()
        epochs = {link: max(each.store.get_epoch(link) for each in nodes) for link in cluster.links}
        for node in nodes:
            node.control.provisioned = stored
            node.replace_disk((stores[node.name], stored))
            for link in cluster.links:
                revision = node.store.get_summary(link).rate_revision
                node.store.write({link: [StateRecord(UNVERIFIED_RATES_KEY, revision, b"")]}, epochs)
        cluster.history.configurations.clear()
        cluster.clients.is_enabled = False
        self.model.record_correction()
        self.counts["restores"] += 1
        cluster.start_nodes(cluster.nodes)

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
                commands = self._end_installation, self._include_readings, self._include_branch
                rng.choice(commands)(node)
        is_sampling = cluster.site.fields[cluster.links[0]].second < _LAST_SECOND
        if self.is_operating and is_sampling and self._device_events and rng.random() < 0.15:
            sensor = rng.choice(self._list_installations(cluster.coordinator.configuration))
            self.counts[event := rng.choice(self._device_events)] += 1
            getattr(self._slots[sensor.link, sensor.address], event)()

    def _list_installations(self, configuration):
        chains = index_installations(configuration, self._sensor_ids[:3]).values()
        return [each for chain in chains for each in chain]

    def _report_chain(self, configuration, sensor_id):
        return [
            report_installation(self._choose_owner(each.link)[1].get_series(each.address))
            for each in index_installations(configuration, [sensor_id])[sensor_id]
        ]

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
        options = {
            "second": min(second, _LAST_SECOND),
            "abandons_backlog": self._rng.random() < 0.5,
        }

        def apply_next_command(base):
            index = self._count_commands(base)
            return (
                self._commands[index](**options).apply_to(base) if index < _COMMAND_COUNT else base
            )

        self._submit_edit(node, apply_next_command)

    def _count_commands(self, configuration):
        return sum(map(len, configuration.links.values())) - len(self._sensor_ids)

    def _include_readings(self, node):
        reports = self._report_chain(node.configuration, self._rng.choice(self._sensor_ids[:3]))
        sensor = self._rng.choice([each for each in reports if each.excluded] or reports).sensor
        start = START_SECOND + self._rng.randrange(_FAULT_SECONDS)
        inclusion = Inclusion(sensor.link, sensor.address, self._rng.choice((None, start)))
        self._submit_inclusion(node, reports, inclusion)

    def _include_branch(self, node):
        rng = self._rng
        reports = self._report_chain(node.configuration, rng.choice(self._sensor_ids[:3]))
        if forked := [each for each in reports if each.sources]:
            report = rng.choice(forked)
            link, index = report.sensor.link, reports.index(report)
            store, now = self._choose_owner(link)[0].store, self._cluster.site.fields[link].second
            sources = find_downtime_ends(report.sources, store, link, now)
            reports[index] = replace(report, sources=sources)
            start, end = sorted(START_SECOND + rng.randrange(_FAULT_SECONDS) for _ in range(2))
            bounds = rng.choice((None, start)), rng.choice((None, None, end))
            key = rng.choice(report.sources.branches).stream_id
            inclusion = Inclusion(report.sensor.link, report.sensor.address, *bounds, key)
            self._submit_inclusion(node, reports, inclusion)

    def _submit_inclusion(self, node, reports, inclusion):
        def apply_inclusion(base):
            edited = include_readings(base, reports, inclusion, _AUTHOR)
            self.model.record_correction()
            self.counts["included_branches"] += inclusion.branch_id is not None
            return edited

        self._submit_edit(node, apply_inclusion)

    def _resolve_waits(self):
        """Do what the alarms and the runbook of a restore tell an operator, one step at a time."""
        cluster = self._cluster
        configuration, node = cluster.coordinator.configuration, cluster.nodes["A"]
        if self._count_commands(configuration) < self._max_command_count:
            return self._end_installation(node)
        for sensor in self._list_installations(configuration):
            source = self._choose_owner(sensor.link)[1]
            view, flash = source.view, self._slots[sensor.link, sensor.address].device.flash
            followed_id = view.get_followed_id(sensor.address)
            keys = [
                key
                for key, branch in view.stored.branches.items()
                if branch.address == sensor.address
                and branch.streams[-1].stream_id == flash.stream_id
            ]
            if sensor.is_abandoned or followed_id in keys or not keys:
                continue
            if get_installed_range(sensor)[1] == MAX_SECOND:
                inclusion = Inclusion(sensor.link, sensor.address, branch_id=keys[0])
                reports = self._report_chain(configuration, sensor.sensor_id)
                return self._submit_inclusion(node, reports, inclusion)
            if source.get_series(sensor.address).has_backlog(MAX_SECOND):
                edit = partial(abandon_backlogs, installations=[sensor], author=_AUTHOR)
                return self._submit_edit(node, edit)
        return None

    def poll_stream(self, configuration):
        """Resume the one stream on a node with `configuration`, and poll each link once."""
        revision, deltas = configuration.register_revision, {}
        restore_revision = configuration.incarnation.number
        catalog = Catalog(configuration.links, configuration.generation, revision, restore_revision)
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
        """Wait until the stream has the last sample of every sensor, and return the equal query."""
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
            with suppress(UnavailableError):
                self._resolve_waits()
        assert is_complete(), "the queries are still incomplete 300 s after the faults"
        cluster.run_for(15)
        self.model.validate_final_query(rows)
        configuration = cluster.coordinator.configuration
        sensors = [each for link in configuration.links.values() for each in link]
        self.counts["commands"] = len(sensors) - len(self._sensor_ids)
        self.counts["corrections"] = sum(len(each.corrections) for each in sensors)
        self._validate_replicas()
        self._validate_branches()
        for sensor in sensors:
            series = self._choose_owner(sensor.link)[1].get_series(sensor.address)
            self.counts["excluded_ranges"] += len(series.list_excluded())
            self.counts["forked_addresses"] += bool(series.view.list_branch_ids(sensor.address))
        return rows

    def _validate_branches(self):
        """A branch that ends with a flash's newest stream has only samples of that flash."""
        for (link, address), slot in self._slots.items():
            node, source, _ = self._choose_owner(link)
            stored, flashes = source.view.stored, slot.list_flashes()
            for key, start, end in list_sensor_ranges(stored.covered):
                branch = stored.branches[key]
                tips = [each for each in flashes if each.stream_id == branch.streams[-1].stream_id]
                if branch.address == address and tips:
                    # A copy that has not run has the same stream, and a prefix of its samples.
                    flash = max(tips, key=lambda each: each.bounds.next_second)
                    if (last := min(end, flash.bounds.next_second)) <= start:
                        continue
                    expected = flash.read_block(start, last)
                    actual = node.store.read_ranges(link, [(key, start, last)])
                    assert np.array_equal(actual, expected), (
                        f"{branch} has another device's samples"
                    )

    def _validate_replicas(self):
        """A stored second has the same value on every replica that has it."""
        values = {}
        for link, node in itertools.product(self._cluster.links, self._cluster.nodes.values()):
            for key, start, end in list_sensor_ranges(node.store.get_summary(link).covered):
                symbols = node.store.read_ranges(link, [(key, start, end)]).tolist()
                for second, symbol in enumerate(symbols, start):
                    assert values.setdefault((link, key, second), symbol) == symbol, (
                        link,
                        key,
                        second,
                    )


def _check_alarms(cluster, rows, *, has_restore):
    """A limit that a sensor's last value has reached has one active alarm, on any link."""
    last_values = {row[0]: row[2] for row in rows if row[2] is not None}
    expected = [
        (sensor_id, condition)
        for sensor_id, value in last_values.items()
        for condition in ("high", "high_high")
        if value >= getattr(_RULE, condition)
    ]
    actual, event_count, received = [], 0, cluster.webhook.received
    if has_restore:
        # A known issue: an event that is found again has its former id, but may have another state.
        newest = {view.id: view.recorded_at for view in received}
        received = [view for view in received if view.recorded_at == newest[view.id]]
    for link in cluster.links:
        logged, worker = cluster.read_log(link)
        alarms, event_count = worker.committer.open_alarms, event_count + len(logged)
        check_notifications(logged, alarms, received, has_rollback=True)
        actual += [
            (worker.owned.sensors[each.address].sensor_id, each.trigger.condition)
            for each in alarms
            if each.is_active and each.trigger.rule == _RULE.name
        ]
    assert sorted(actual) == sorted(expected), (
        Counter(actual) - Counter(expected),
        Counter(expected) - Counter(actual),
    )
    return event_count


def run_register_seed(seed: int, *, has_alarms: bool = False) -> Counter[str]:
    """Return the counts of what the run exercised. A violation raises `AssertionError`."""
    rng = random.Random(seed)
    replica_count, has_restore = rng.choice((3, 3, 5)), rng.random() < 0.3
    device_events = ["restart_device", "insert_new_flash", "exchange_flash", "copy_flash"]
    device_events = device_events[: rng.choice((0, 1, 3, 4, 4))]
    options = ClusterOptions(
        seed=seed, node_count=replica_count, replica_count=replica_count, link_count=2,
        sensor_count=3, sample_count=_SAMPLE_COUNT,
    )  # fmt: skip
    with (
        open_alarm_cluster(options, [_RULE], rng)
        if has_alarms
        else closing(SimulatedCluster(options))
    ) as cluster:
        run = RegisterRun(cluster, device_events)
        injector = FaultInjector(cluster)
        if has_restore:
            injector.run_for(rng.uniform(10, 30))
            stores = {name: node.store.take_snapshot() for name, node in cluster.nodes.items()}
            configuration = cluster.coordinator.configuration
            injector.run_for(rng.uniform(5, 30))
            run.restore_backup(configuration, stores)
            injector = FaultInjector(cluster)
        injector.run_for(_FAULT_SECONDS - cluster.scheduler.now)
        cluster.heal_faults()
        cluster.clients.is_enabled = run.is_operating = False
        rows = run.validate_final_state()
        if has_alarms:
            # A merge of two branches waits for up to a minute.
            cluster.run_for(70)
            run.counts["events"] = _check_alarms(cluster, rows, has_restore=has_restore)
        validate_configurations(cluster.history)
    return run.counts
