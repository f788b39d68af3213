"""The collectors and predictors of one worker process."""

import math
import time
import traceback
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from rokstad.collector.link import LinkCollector
from rokstad.ownership import worker_messages as messages
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.protocol.records import (
    Block,
    Envelope,
    LostRange,
    NewestReading,
    RateRecord,
    Record,
    SeriesStart,
    StateRecord,
)
from rokstad.storage.batches import pack_records

_Request = TypeVar("_Request")


def describe_exception(error: Exception) -> messages.Failure:
    """Return the failure that reports `error`."""
    text = "".join(traceback.format_exception(error))
    return messages.Failure(f"raised {type(error).__name__}", text)


def is_urgent_record(record: Record) -> bool:
    """Return whether `record` must not wait for a batch.

    A batch is durable before the next tick, which is the first that could send a rate command.
    """
    if type(record) is Block:
        # A critical reading is a block of its own.
        return record.end - record.start == 1
    # A newest reading or an envelope without such a block is of a backlog, and so already late.
    return type(record) not in (RateRecord, SeriesStart, StateRecord, NewestReading, Envelope)


@dataclass(slots=True)
class _HostedCollector:
    collector: LinkCollector
    # The second and the records of each tick whose records are not known to be durable.
    unconfirmed: deque[tuple[int, list[Record]]] = field(default_factory=deque)

    def confirm_ticks(self, confirmed_second: int) -> None:
        while self.unconfirmed and self.unconfirmed[0][0] <= confirmed_second:
            self.collector.confirm_records(self.unconfirmed.popleft()[1])


class CollectorHost:
    """Executes a node's rounds, without I/O."""

    def __init__(
        self,
        create_collector: Callable[..., LinkCollector] = LinkCollector,
        report_object: Callable[[int], None] = lambda _: None,
        read_time: Callable[[], float] = time.monotonic,
    ) -> None:
        """`report_object` gets the id of the object that is about to run, and 0 after it."""
        self._create_collector, self._report_object = create_collector, report_object
        self._read_time, self._round_start_time = read_time, 0.0
        self._collectors: dict[int, _HostedCollector] = {}
        self._predictors: dict[int, Neighbourhood] = {}

    def execute_round(self, frame: bytes) -> Iterator[tuple[msgspec.Raw, bool]]:
        """Yield each encoded result, and whether it is urgent. An exception gives a `Failure`."""
        self._round_start_time = self._read_time()
        requests, ticks = messages.ROUND_DECODER.decode(frame)
        for object_id, request in requests:
            yield self._isolate_failure(self._execute_request, object_id, request)
        for tick in ticks:
            yield self._isolate_failure(self._process_tick, tick.collector_id, tick)

    def _isolate_failure(
        self, execute: Callable[[int, _Request], messages.Result], object_id: int, request: _Request
    ) -> tuple[msgspec.Raw, bool]:
        self._report_object(object_id)
        try:
            result = execute(object_id, request)
            encoded = messages.ENCODER.encode(result)
        except Exception as error:  # noqa: BLE001
            result = describe_exception(error)
            encoded = messages.ENCODER.encode(result)
        self._report_object(0)
        is_urgent = result.is_urgent if type(result) is messages.TickResult else result is not None
        return msgspec.Raw(encoded), is_urgent

    def _process_tick(self, object_id: int, request: messages.LinkTick) -> messages.TickResult:
        hosted, tick = self._collectors[object_id], request.tick
        hosted.confirm_ticks(request.confirmed_second)
        collector = hosted.collector
        # The gateway would drop a late beacon, and its empty slots would count as losses.
        can_transmit = self._read_time() - self._round_start_time < request.transmit_seconds
        step = collector.advance(tick.second, tick.arrivals, can_transmit=can_transmit)
        if records := [each for each in step.records if type(each) is not LostRange]:
            hosted.unconfirmed.append((tick.second, records))
        # A tick of a gateway's backlog has no deadline that the worker could have met.
        is_overdue = not can_transmit and request.transmit_seconds > -math.inf
        return messages.TickResult(
            pack_records(records),
            [each for each in step.records if type(each) is LostRange],
            any(map(is_urgent_record, records)),
            step.beacons,
            collector.list_duplicate_addresses(),
            collector.get_open_grants(),
            collector.empty_slot_count,
            collector.get_alert_time(),
            is_overdue and collector.scheduler.can_plan(tick.second),
        )

    def _execute_request(self, object_id: int, request: messages.Request) -> messages.Result:
        match request:
            case messages.ConfirmRecords(records):
                self._collectors[object_id].collector.confirm_records(records)
            case messages.ObserveBlocks(link, blocks):
                self._predictors[object_id].observe_blocks(link, blocks)
            case messages.ReportStatus(includes_sensors, confirmed_second):
                self._collectors[object_id].confirm_ticks(confirmed_second)
                collector = self._collectors[object_id].collector
                sensors = collector.get_sensor_statuses() if includes_sensors else None
                return messages.StatusReport(collector.get_status(), sensors)
            case messages.ConfirmCoverage(covered):
                self._collectors[object_id].collector.confirm_coverage(covered)
            case messages.SetHorizon(horizon):
                self._collectors[object_id].collector.set_horizon(horizon)
            case messages.SetLimits(limits):
                self._collectors[object_id].collector.set_limits(limits)
            case messages.SetUrgentStarts(starts):
                self._collectors[object_id].collector.set_urgent_starts(starts)
            case messages.CreatePredictor(links, max_age):
                self._predictors[object_id] = Neighbourhood(links, max_age)
            case messages.LoadHistory(link, blocks):
                self._predictors[object_id].load_history(link, blocks)
            case messages.FitHistory():
                self._predictors[object_id].fit_history()
            case messages.CreateCollector():
                collector = self._create_collector(
                    request.config,
                    epoch=request.epoch,
                    summary=request.summary,
                    repairing=request.repairing,
                    is_rate_table_complete=request.is_rate_table_complete,
                    time_error=request.time_error,
                    neighbourhood=self._predictors[request.predictor_id],
                    second=request.second,
                    open_grants=request.open_grants,
                )
                self._collectors[object_id] = _HostedCollector(collector)
                return messages.StatusReport(
                    collector.get_status(), collector.get_sensor_statuses()
                )
            case messages.Release():
                self._collectors.pop(object_id, None)
                self._predictors.pop(object_id, None)
        return None
