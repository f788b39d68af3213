"""The node's handle of a `LinkCollector` in a worker process."""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from rokstad.collector.status import LinkStatus, SensorStatus
from rokstad.ownership import worker_messages as messages
from rokstad.ownership.workers import QueuedTick, RemoteObject
from rokstad.protocol.rates import Limits
from rokstad.protocol.records import Record
from rokstad.replication.messages import Tick
from rokstad.storage.coverage import Coverage

# After this long without a beacon, a link precedes the others without a lease. Its sensors then
# keep their time, and can send alerts.
_MAX_SILENCE_SECONDS = 60


class RemoteCollector:
    """The getters return what the collector last reported, and never wait for the worker."""

    def __init__(self, remote: RemoteObject, request: messages.CreateCollector) -> None:
        self.remote = remote
        # The second of the last tick that was submitted.
        self.submitted_second = request.second
        self._status: LinkStatus | None = None
        self._sensor_statuses: list[SensorStatus] = []
        self._duplicate_addresses: list[int] = []
        self._urgent_starts: dict[int, int] = {}
        self._open_grants, self._beacon_second = request.open_grants, request.second
        self._alert_time_us = math.inf
        remote.submit_request(request, partial(self._store_report, lambda: None))

    @property
    def has_lease(self) -> bool:
        """Whether the link's standing grants are in force at the last submitted tick."""
        return self._open_grants is not None and self._open_grants.lease_end > self.submitted_second

    def get_status(self) -> LinkStatus | None:
        return self._status

    def get_sensor_statuses(self) -> list[SensorStatus]:
        return self._sensor_statuses

    def list_duplicate_addresses(self) -> list[int]:
        return self._duplicate_addresses

    def set_limits(self, limits: Sequence[Limits]) -> None:
        """See `LinkCollector.set_limits`."""
        self.remote.submit_request(messages.SetLimits(list(limits)))

    def set_urgent_starts(self, starts: Mapping[int, int]) -> None:
        """See `LinkCollector.set_urgent_starts`."""
        if starts or self._urgent_starts:
            self._urgent_starts = dict(starts)
            self.remote.submit_request(messages.SetUrgentStarts(self._urgent_starts))

    def confirm_records(self, records: list[Record]) -> None:
        """See `LinkCollector.confirm_records`."""
        self.remote.submit_request(messages.ConfirmRecords(records))

    def confirm_coverage(self, covered: Coverage) -> None:
        """See `LinkCollector.confirm_coverage`."""
        self.remote.submit_request(messages.ConfirmCoverage(covered))

    def refresh_status(self, on_refresh: Callable[[], None], *, includes_sensors: bool) -> None:
        """Request a new report. `on_refresh` is not called if none arrives."""
        if not self.remote.worker.is_congested:
            request = messages.ReportStatus(includes_sensors, self.remote.confirmed_second)
            self.remote.submit_request(request, partial(self._store_report, on_refresh))

    def process_tick(
        self, tick: Tick, on_result: Callable[[messages.TickResult], None], deadline: float
    ) -> None:
        """`deadline` is the latest time at which its worker may begin to plan a beacon."""

        def handle_result(result: messages.TickResult) -> None:
            self._duplicate_addresses = result.duplicate_addresses
            self._open_grants, self._alert_time_us = result.open_grants, result.alert_time_us
            self._beacon_second = tick.second if result.beacons else self._beacon_second
            on_result(result)

        self.submitted_second = tick.second
        has_alert = any(each.time_us > self._alert_time_us for each in tick.arrivals)
        # The ticks of a backlog and of an accelerated radio have no finite deadline.
        may_wait = math.isfinite(deadline) and not (has_alert or self._urgent_starts)
        rank = not (has_alert and deadline > -math.inf), *self._rank_tick(tick)
        self.remote.submit_tick(QueuedTick(tick, deadline, rank, may_wait), handle_result)

    def _rank_tick(self, tick: Tick) -> tuple[int, ...]:
        """Links that are free to transmit go first, and of those the ones with a lease.

        A link without one takes several times the CPU until it has caught up. So those have a fixed
        order: with equal shares of an overloaded worker, none of them would catch up.
        """
        grants, second = self._open_grants, tick.second
        is_in_frame = grants is not None and grants.free_second > second
        if self.has_lease or second - self._beacon_second >= _MAX_SILENCE_SECONDS:
            return is_in_frame, not self.has_lease, False, self._beacon_second
        return is_in_frame, True, True, self.remote.id

    def _store_report(self, on_refresh: Callable[[], None], report: messages.StatusReport) -> None:
        self._status = report.link
        if report.sensors is not None:
            self._sensor_statuses = report.sensors
        on_refresh()
