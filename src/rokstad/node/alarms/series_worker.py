"""The driver of the alarm monitor of a link without a radio."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress

from rokstad.alarms import exact_series
from rokstad.alarms.exact_series import BoundedRecords, get_recent_start, has_radio_input
from rokstad.alarms.model import Alarm
from rokstad.alarms.monitor import LinkMonitor
from rokstad.delivery.computed_stream import ComputedSeries
from rokstad.delivery.serving.owned import ServedLinks
from rokstad.errors import UnavailableError
from rokstad.formulas.register import get_formula_index
from rokstad.formulas.rows import NO_READING
from rokstad.node.alarms.series_feed import InputFollower, SeriesFeed
from rokstad.node.alarms.worker import LinkWorker, WorkerResources
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_ranges, has_second
from rokstad.protocol.records import Envelope
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.protocol.value_batches import ValueRecord
from rokstad.series.register import find_changed_ranges

# The seconds that are evaluated before other tasks run.
_MAX_BATCH_SECONDS = 300_000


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

    def _load_state(self, group: asyncio.TaskGroup) -> None:
        super()._load_state(group)
        self._group, self._follower = group, None

    def _get_stored_ranges(self) -> tuple[Mapping[int, list[Range]], Mapping[int, list[Range]]]:
        return self.state.progress.evaluated, self._empty_ranges

    async def _evaluate_series(self, monitor: LinkMonitor) -> None:
        try:
            follower = await self._update_follower(monitor)
            changed, early = follower.apply_answers()
            is_revised = await self._revise_series(monitor, changed)
            if is_revised or follower.entry_revisions != self.state.progress.entry_revisions:
                self.state.progress.entry_revisions = follower.entry_revisions.copy()
                self.committer.request_commit()
            if is_revised or not await self._evaluate_runs(monitor, follower, early):
                self._stop_follower()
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
            monitor.values.rewind_series(address, MIN_SECOND)
        progress.entered_addresses = entered
        self._empty_ranges.clear()
        self._empty_ranges.update((address, [(MIN_SECOND, MAX_SECOND)]) for address in entered)
        self._skip_old_entries(monitor, sensors)

        def create_follower() -> InputFollower:
            self._series_starts = {}
            for each in sensors:
                evaluated = progress.evaluated.get(each.address, ())
                self._series_starts |= exact_series.list_unevaluated_parts(index, each, evaluated)
            return InputFollower(inventory, self._series_starts, progress.entry_revisions)

        follower, revision = create_follower(), progress.register_revision
        if revision is not None and revision < configuration.register_revision:
            stream = follower.stream
            changed = stream.map_changes(find_changed_ranges(stream.list_inputs(), revision))
            for series in stream.series:
                for ranges in find_changed_ranges([series.sensor], revision).values():
                    add_ranges(changed.setdefault(series, []), ranges)
            if await self._revise_series(monitor, changed):
                follower = create_follower()
        progress.register_revision = configuration.register_revision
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

    async def _revise_series(
        self, monitor: LinkMonitor, changed: Mapping[ComputedSeries, Sequence[Range]]
    ) -> bool:
        """Take changes of evaluated rows, and return whether the follower has passed any.

        An active alarm is cancelled if the reading that raised it no longer does. If that one or
        the newest has changed, the newest is evaluated again.
        """
        state, now, is_revised = self.state, time.time(), False
        alarms, revised = dict[str, Alarm](), dict[int, SensorInfo]()
        for series, ranges in changed.items():
            address = series.sensor.address
            if not (evaluated := state.progress.evaluated.get(address)):
                continue
            end = max(evaluated[-1][1], series.position)
            is_revised |= ranges[0][0] < end and ranges[-1][1] > evaluated[0][1]
            for alarm in exact_series.iterate_value_alarms(state, address):
                if has_second(ranges, alarm.last_raise.second):
                    alarms[alarm.id], revised[address] = alarm, series.sensor
            if has_second(ranges, evaluated[-1][1] - 1):
                revised[address] = series.sensor
        starts = await self._find_newest_starts(revised)
        seconds = [(each.address, each.last_raise.second) for each in alarms.values()]
        # An input without an owner must neither cancel an alarm nor delay those of other sensors.
        with suppress(UnavailableError):
            blocks = await self.feed.read_blocks((address, s, s + 1) for address, s in seconds)
            for alarm in alarms.values():
                if not exact_series.is_raise_unchanged(alarm, blocks):
                    self._cancel_alarm(alarm, now)
        for address, start in starts.items():
            monitor.values.rewind_series(address, start)
        return is_revised or bool(revised)

    def _cancel_alarm(self, alarm: Alarm, now: float) -> None:
        address, condition = alarm.address, alarm.trigger.condition
        second = self.state.progress.evaluated[address][-1][1] - 1
        self.state.table.clear_alarm(address, condition, second, now=now, is_cancelled=True)

    async def _find_newest_starts(self, sensors: Mapping[int, SensorInfo]) -> dict[int, int]:
        """Return a second from which each sensor has the last of its evaluated samples."""
        now, starts, ranges = time.time(), {}, []
        for address, sensor in sensors.items():
            end = self.state.progress.evaluated[address][-1][1]
            if address in self._empty_ranges:
                starts[address] = end - 1
                ranges.append((address, get_recent_start(sensor, now), end))
            else:
                starts[address] = max(end - sensor.interval_seconds, MIN_SECOND + 1)
        with suppress(UnavailableError):
            for run in await self.feed.read_runs(ranges):
                if (seconds := run.rows.seconds[run.rows.states != NO_READING]).size:
                    starts[run.series.sensor.address] = int(seconds[-1])
        return starts

    async def _evaluate_runs(
        self,
        monitor: LinkMonitor,
        follower: InputFollower,
        early: Sequence[tuple[ComputedSeries, ValueRecord]],
    ) -> bool:
        """Evaluate the next rows, and return whether `follower` can continue."""
        evaluated, now = self.state.progress.evaluated, time.time()
        runs, batch, second_count = follower.stream.compute_runs(), BoundedRecords(), 0
        if started := [each for each in runs if each.series.sensor.address not in evaluated]:
            for run in started:
                # The newest sample of a slow sensor precedes its newest second.
                start = max(run.start - run.series.sensor.interval_seconds, MIN_SECOND) + 1
                monitor.values.skip_seconds(run.series.sensor.address, MIN_SECOND, start)
            self.committer.request_commit()  # A successor would begin at a later second.
            return False
        for run in runs:
            rows = exact_series.select_alarm_rows(run, get_recent_start(run.series.sensor, now))
            if run.series.sensor.address in self._empty_ranges:
                # A row that lacks an input stays unevaluated, since that can be entered later.
                rows = rows.select_rows(rows.states != NO_READING)
            if not rows.seconds.size:
                continue
            for block, bounds in exact_series.convert_to_blocks(
                run.series.sensor.address, rows
            ).items():
                batch[block], second_count = bounds, second_count + block.end - block.start
                if second_count >= _MAX_BATCH_SECONDS:
                    await self._evaluate_batch(monitor, batch)
                    batch, second_count = {}, 0
                    await asyncio.sleep(0)
        envelopes = []
        for series, record in early:
            if not (series.piece and series.sensor.address in evaluated):
                continue
            if result := exact_series.convert_early_record(series.sensor, series.piece, record):
                if isinstance(result[0], Envelope):
                    envelopes.append(result[0])
                else:
                    batch[result[0]] = result[1]
        await self._evaluate_batch(monitor, batch, envelopes)
        for run in runs:
            self._close_gaps(monitor, run.series, now)
            if (address := run.series.sensor.address) not in self._empty_ranges:
                exact_series.check_computed_silence(self.state, run, monitor.triggers[address], now)
        return True

    def _close_gaps(self, monitor: LinkMonitor, series: ComputedSeries, now: float) -> None:
        """Count the seconds that `series` has passed without a row as evaluated."""
        address, gap_count = series.sensor.address, exact_series.OPEN_GAP_COUNT
        if address in self._empty_ranges:
            if len(ranges := self.state.progress.evaluated[address]) > gap_count + 1:
                monitor.values.skip_seconds(address, MIN_SECOND, ranges[-gap_count - 1][0])
            return
        is_last = series.end == MAX_SECOND
        end = series.position if series.piece or is_last else series.end
        monitor.values.skip_seconds(address, self._series_starts[series], end)
        if is_last and series.piece is None:  # An input was retired.
            for alarm in list(exact_series.iterate_value_alarms(self.state, address)):
                self._cancel_alarm(alarm, now)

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
