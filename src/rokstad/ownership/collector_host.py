"""The collectors and predictors of one worker process."""

import traceback
from collections.abc import Callable

import msgspec

from rokstad.collector.link import LinkCollector
from rokstad.ownership import worker_messages as messages
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.storage.batches import pack_records


def describe_exception(error: Exception) -> messages.Failure:
    """Return the failure that reports `error`."""
    text = "".join(traceback.format_exception(error))
    return messages.Failure(f"raised {type(error).__name__}", text)


class CollectorHost:
    """Executes a node's requests, without I/O."""

    def __init__(self, create_collector: Callable[..., LinkCollector] = LinkCollector) -> None:
        self._create_collector = create_collector
        self._collectors: dict[int, LinkCollector] = {}
        self._predictors: dict[int, Neighbourhood] = {}

    def execute_request(self, object_id: int, request: messages.Request) -> msgspec.Raw:
        """Return the encoded result, which is a `Failure` after any exception."""
        try:
            encoded = messages.ENCODER.encode(self._route_request(object_id, request))
        except Exception as error:  # noqa: BLE001
            encoded = messages.ENCODER.encode(describe_exception(error))
        return msgspec.Raw(encoded)

    def _route_request(self, object_id: int, request: messages.Request) -> messages.Result:
        match request:
            case messages.ProcessTick(tick, can_transmit):
                collector = self._collectors[object_id]
                step = collector.advance(tick.second, tick.arrivals, can_transmit=can_transmit)
                # An invalid block must raise here, and not in the node.
                pack_records(step.records)
                duplicates = collector.list_duplicate_addresses()
                grants = collector.get_open_grants()
                return messages.TickResult(
                    step.records, step.beacons, duplicates, grants, collector.empty_slot_count,
                    collector.list_deferred_addresses(),
                )  # fmt: skip
            case messages.ConfirmRecords(records):
                self._collectors[object_id].confirm_records(records)
            case messages.ObserveBlocks(link, blocks):
                self._predictors[object_id].observe_blocks(link, blocks)
            case messages.ReportStatus(includes_sensors):
                collector = self._collectors[object_id]
                sensors = collector.get_sensor_statuses() if includes_sensors else None
                return messages.StatusReport(collector.get_status(), sensors)
            case messages.ConfirmCoverage(covered):
                self._collectors[object_id].confirm_coverage(covered)
            case messages.SetHorizon(horizon):
                self._collectors[object_id].set_horizon(horizon)
            case messages.SetLimits(limits):
                self._collectors[object_id].set_limits(limits)
            case messages.SetUrgentStarts(starts):
                self._collectors[object_id].set_urgent_starts(starts)
            case messages.CreatePredictor(links, max_age):
                self._predictors[object_id] = Neighbourhood(links, max_age)
            case messages.LoadHistory(link, blocks):
                self._predictors[object_id].load_history(link, blocks)
            case messages.FitHistory():
                self._predictors[object_id].fit_history()
            case messages.CreateCollector():
                self._collectors[object_id] = self._create_collector(
                    request.config,
                    epoch=request.epoch,
                    summary=request.summary,
                    repairing=request.repairing,
                    is_rate_table_complete=request.is_rate_table_complete,
                    has_complete_history=request.is_rate_table_complete,
                    neighbourhood=self._predictors[request.predictor_id],
                    second=request.second,
                    open_grants=request.open_grants,
                )
                return self._route_request(object_id, messages.ReportStatus(includes_sensors=True))
            case messages.Release():
                self._collectors.pop(object_id, None)
                self._predictors.pop(object_id, None)
        return None
