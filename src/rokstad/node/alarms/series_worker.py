"""The driver of the alarm monitor of a link without a radio."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

from rokstad.alarms import early_rows, exact_series
from rokstad.alarms.exact_series import BoundedRecords, get_recent_start, has_radio_input
from rokstad.alarms.formula_screen import FormulaScreen
from rokstad.alarms.history import BlockHistory
from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.triggers import READING_CONDITIONS
from rokstad.delivery.computed_stream import ComputedSeries
from rokstad.delivery.serving.owned import ServedLinks
from rokstad.errors import UnavailableError
from rokstad.formulas.register import get_formula_index
from rokstad.formulas.rows import Rows, concatenate_rows
from rokstad.node.alarms.series_feed import InputFollower, InputRecord, SeriesFeed
from rokstad.node.alarms.worker import MAX_REVISED_SECONDS, LinkWorker, WorkerResources
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.protocol.records import Envelope
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.protocol.value_batches import ValueRecord
from rokstad.series.register import find_changed_ranges
from rokstad.storage.coverage import SensorRange

# The seconds that are evaluated before other tasks run.
_MAX_BATCH_SECONDS = 300_000
# Revising a range takes as long as this many more of its seconds.
_SERIES_SECONDS = 2000


class SeriesWorker(LinkWorker):
    """Evaluates entered and computed sensors, each as the series of its inputs."""

    feed: SeriesFeed

    def __init__(self, resources: WorkerResources, owned: OwnedLink, served: ServedLinks) -> None:
        super().__init__(resources, owned)
        self._served = served
        self.feed = SeriesFeed(resources.context, owned)
        self._follower: InputFollower | None = None
        self._follower_task: asyncio.Task[None] | None = None
        # The rules and the sensors for which `_follower` was built.
        self._follower_inputs: object = None
        # The second at which each series of `_follower` has begun.
        self._series_starts: dict[ComputedSeries, int] = {}
        # By address: all seconds of a series of entries. No radio is to supply any of them.
        self._empty_ranges: dict[int, list[Range]] = {}
        # By address: the first second that a change of entries has affected, or MAX_SECOND after
        # any other change. The checkpoint has the former revisions until these are evaluated.
        self._changed_starts: dict[int, int] = {}
        self._register_revision: int | None = None

    def _load_state(self, group: asyncio.TaskGroup) -> None:
        super()._load_state(group)
        self._group, self._follower = group, None
        self._changed_starts.clear()

    def _get_stored_ranges(self) -> tuple[Mapping[int, list[Range]], Mapping[int, list[Range]]]:
        return self.state.progress.evaluated, self._empty_ranges

    async def _evaluate_series(self, monitor: LinkMonitor) -> None:
        try:
            follower = await self._update_follower(monitor)
            changed, early = follower.apply_answers()
            self._note_changes({series: ranges[0][0] for series, ranges in changed.items()})
            await self._revise_series(monitor, follower)
            pending_count = len(self._changed_starts)
            if not await self._evaluate_runs(monitor, follower, early):
                self._stop_follower()
            if len(self._changed_starts) > pending_count:
                await self._revise_series(monitor, follower)
        except UnavailableError:
            self._stop_follower()  # The next one continues from what has been evaluated.
            raise
        if self._follower is None or follower.stream.has_ready_rows:
            self.feed.wakeup.set()
        else:
            follower.resume_polls()
        if self._is_new_period or changed:
            await self._check_entries(monitor)

    def _request_step(self) -> None:
        self._skips_sources |= self.is_idle
        self.feed.wakeup.set()

    def _stop_follower(self) -> None:
        if self._follower_task:
            self._follower_task.cancel()
        self._follower = None

    async def _update_follower(self, monitor: LinkMonitor) -> InputFollower:
        configuration, progress = self._context.configuration, self.state.progress
        inventory, follower = configuration.links, self._follower
        if follower and follower.inventory is inventory and self._follower_inputs is self._inputs:
            return follower
        self._stop_follower()
        sensors = exact_series.list_followed_sensors(
            inventory[self._link][: len(monitor.triggers)], monitor.triggers
        )
        index = get_formula_index(inventory)
        # A new inventory can have tens of thousands of formulas to index.
        is_radio = await asyncio.to_thread(lambda: [has_radio_input(index, e) for e in sensors])
        entered = [
            e.address for e, has_radio in zip(sensors, is_radio, strict=True) if not has_radio
        ]
        # A series begins anew with its first limit, and when it changes between radio and entries.
        continued = {each.address for each in sensors} - (
            {*entered} ^ {*progress.entered_addresses}
        )
        for address in progress.evaluated.keys() - continued:
            second = progress.get_value_end(address) or 0
            self.state.table.clear_alarm(
                address, "no_data", second, now=time.time(), is_cancelled=True
            )
            progress.forget_series(address)
        progress.entered_addresses = entered
        self._empty_ranges.clear()
        self._empty_ranges.update((address, [(MIN_SECOND, MAX_SECOND)]) for address in entered)
        self._skip_old_entries(monitor, sensors)
        self._formula_screen = FormulaScreen(monitor)
        self._series_starts, self._early_rows = {}, early_rows.EarlyRows()
        for each in sensors:
            evaluated = progress.evaluated.get(each.address, ())
            self._series_starts |= exact_series.list_unevaluated_parts(index, each, evaluated)
        follower = InputFollower(inventory, self._series_starts, progress.entry_revisions)
        stream, revision = follower.stream, progress.register_revision
        if revision is not None and revision < configuration.register_revision:
            changed = [*stream.map_changes(find_changed_ranges(stream.list_inputs(), revision))]
            changed += (e for e in stream.series if find_changed_ranges([e.sensor], revision))
            self._note_changes(dict.fromkeys(changed, MAX_SECOND))
        self._register_revision = configuration.register_revision
        self._follower, self._follower_inputs = follower, self._inputs
        self._follower_task = self._group.create_task(
            follower.run(self._context, self._request_step)
        )
        return follower

    def _skip_old_entries(self, monitor: LinkMonitor, sensors: Sequence[SensorInfo]) -> None:
        now = time.time()
        for sensor in sensors:
            if sensor.address in self._empty_ranges:
                monitor.values.skip_seconds(
                    sensor.address, MIN_SECOND, get_recent_start(sensor, now)
                )

    def _note_changes(self, starts: Mapping[ComputedSeries, int]) -> None:
        for series, start in starts.items():
            address = series.sensor.address
            evaluated = self.state.progress.evaluated.get(address)
            if evaluated and (start < evaluated[-1][1] or start == MAX_SECOND):
                self._changed_starts[address] = min(start, self._changed_starts.get(address, start))

    async def _revise_series(self, monitor: LinkMonitor, follower: InputFollower) -> None:
        """Evaluate changed rows again, for as many series as a step may take."""
        progress, values, sensors = self.state.progress, monitor.values, monitor.sensors
        revised, inputs, second_count = dict[int, list[Range]](), list[SensorRange](), 0
        for address, start in self._changed_starts.items():
            if second_count >= MAX_REVISED_SECONDS:
                break
            is_entered, triggers = address in self._empty_ranges, monitor.triggers[address]
            revised[address] = exact_series.find_changed_seconds(
                self.state,
                sensors[address],
                triggers,
                start,
                is_entered=is_entered,
                now=time.time(),
            )
            inputs += (own_inputs := values.list_revision_inputs(address, revised[address]))
            second_count += sum(end - start + _SERIES_SECONDS for _, start, end in own_inputs)
        # A rate of change would search a whole interval for the pair of each part.
        gaps = {each: list[Range]() for each in revised.keys() - values.rate_triggers.keys()}
        try:
            blocks = await self.feed.read_bounded_blocks(inputs, gaps) if inputs else {}
        except UnavailableError:
            # An input without an owner must neither cancel an alarm nor delay those of others.
            self._changed_starts |= {each: self._changed_starts.pop(each) for each in revised}
            return
        history, bounds = BlockHistory(blocks, sensors), BoundedRecords(blocks.items())
        with self._merger.omit_repeats():
            for address, ranges in revised.items():
                own_gaps = sorted(gaps.get(address, ()))
                values.revise_readings(address, ranges, history, bounds, own_gaps, now=time.time())
                del self._changed_starts[address]
        revisions = follower.entry_revisions, self._register_revision
        if self._changed_starts:
            self.feed.wakeup.set()
        elif revisions != (progress.entry_revisions, progress.register_revision):
            progress.entry_revisions, progress.register_revision = revisions[0].copy(), revisions[1]
            self.committer.request_commit()

    async def _evaluate_runs(
        self,
        monitor: LinkMonitor,
        follower: InputFollower,
        early: Sequence[InputRecord],
    ) -> bool:
        """Evaluate the next rows, and return whether `follower` can continue."""
        evaluated, now = self.state.progress.evaluated, time.time()
        runs = follower.stream.compute_runs(skip_tasks=self._formula_screen.skip_normal_series)
        batch, second_count = BoundedRecords(), 0
        if started := [each for each in runs if each.series.sensor.address not in evaluated]:
            for run in started:
                # The newest sample of a slow sensor precedes its newest second.
                start = max(run.start - run.series.sensor.interval_seconds, MIN_SECOND) + 1
                monitor.values.skip_seconds(run.series.sensor.address, MIN_SECOND, start)
            self.committer.request_commit()  # A successor would begin at a later second.
            return False
        for run in runs:
            rows = exact_series.select_alarm_rows(run, get_recent_start(run.series.sensor, now))
            if not rows.seconds.size:
                continue
            if (second := early_rows.find_provisional_start(self.state, run)) is not None:
                self._note_changes({run.series: second})
            for block, bounds in exact_series.convert_to_blocks(
                run.series.sensor.address, rows
            ).items():
                batch[block], second_count = bounds, second_count + block.end - block.start
                if second_count >= _MAX_BATCH_SECONDS:
                    await self._evaluate_batch(monitor, batch)
                    batch, second_count = {}, 0
                    await asyncio.sleep(0)
        envelopes = []
        for record, bounds in await self._convert_early_records(monitor, early):
            if isinstance(record, Envelope):
                envelopes.append(record)
            else:
                batch[record] = bounds
        await self._evaluate_batch(monitor, batch, envelopes)
        for run in runs:
            self._close_gaps(monitor, run.series, now)
            if (address := run.series.sensor.address) not in self._empty_ranges:
                exact_series.check_computed_silence(self.state, run, monitor.triggers[address], now)
        return True

    async def _convert_early_records(
        self, monitor: LinkMonitor, early: Sequence[InputRecord]
    ) -> list[early_rows.EarlyRecord]:
        """Return what the inputs' records that follow a gap mean for their readers."""
        records, combined = list[early_rows.EarlyRecord](), dict[ComputedSeries, None]()
        for gauge, record, readers in early:
            for series in readers:
                if not (series.piece and series.sensor.address in self.state.progress.evaluated):
                    continue
                if len(series.piece.inputs) > 1:
                    self._early_rows.add_record(gauge, record)
                    combined[series] = None
                elif converted := early_rows.convert_record(series.sensor, series.piece, record):
                    records.append(converted)
        parts = defaultdict[early_rows.InputKey, list[Rows]](list)
        if inputs := self._early_rows.list_stored_inputs(combined):
            with suppress(UnavailableError):
                # The follower does not poll an input that is far ahead of the others.
                for run in await self.feed.read_runs(inputs, self._early_rows.add_record):
                    parts[early_rows.get_input_key(run.series.sensor)].append(run.rows)
        stored = {key: concatenate_rows(each) for key, each in parts.items()}
        for series in combined:
            limits = monitor.values.limits.get(address := series.sensor.address, ())
            is_active = partial(self.state.table.is_active, address)
            records += self._early_rows.compute_records(series, stored, limits, is_active)
        return records

    def _close_gaps(self, monitor: LinkMonitor, series: ComputedSeries, now: float) -> None:
        """Count the seconds that `series` has passed without a row as evaluated."""
        address, is_last = series.sensor.address, series.end == MAX_SECOND
        end = series.position if series.piece or is_last else series.end
        monitor.values.skip_seconds(address, self._series_starts[series], end)
        has_retired_input = is_last and series.piece is None and address not in self._empty_ranges
        for condition in READING_CONDITIONS if has_retired_input else ():
            self.state.table.clear_alarm(address, condition, end - 1, now=now, is_cancelled=True)

    async def _evaluate_batch(
        self, monitor: LinkMonitor, batch: BoundedRecords, envelopes: Sequence[Envelope] = ()
    ) -> None:
        records: list[ValueRecord] = [*batch, *envelopes]
        history = await self.feed.read_blocks(monitor.find_history_ranges(records))
        with self._merger.omit_repeats():
            monitor.evaluate_blocks(records, history, now=time.time(), bounds=batch)

    async def _check_entries(self, monitor: LinkMonitor) -> None:
        """Raise the reminders of overdue entries."""
        sensors = self._get_sensors()[: len(monitor.triggers)]
        self._skip_old_entries(monitor, sensors)
        sensors = [
            each
            for each in sensors
            if not each.formulas and "no_data" in monitor.triggers[each.address]
        ]
        if sensors and self.owned.has_read_quorum:
            with suppress(UnavailableError):
                entries = self._served.get_link(self._link).entries
                latest = await entries.read_latest(each.sensor_id for each in sensors)
                seconds = {sensor_id: second for sensor_id, (second, _) in latest.items()}
                exact_series.check_overdue_entries(
                    self.state, sensors, monitor.triggers, seconds, time.time()
                )
