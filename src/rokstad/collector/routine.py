"""The short path of a routine block: one that its standing grant brings whole, and on time.

Most blocks are such. Nobody waits for them, so they need no event, no open block and no search for
requests. One kernel makes the calls that the events of any other block lead to. A routine block
that fails, or that has markers, continues on the general path.
"""

import math

import numpy as np

from rokstad.arrays import ByteArray, IntArray, allocation_free_kernel
from rokstad.codec.packing import MAX_SYMBOL_BYTES, write_symbols
from rokstad.codec.path_model import Prediction, get_empty_prediction
from rokstad.collector.accounts import BlockAccounts
from rokstad.collector.cost_learning import CostLearner
from rokstad.collector.coverage import has_markers
from rokstad.collector.events import BlockId, Slot
from rokstad.collector.load import HEADER_BYTES
from rokstad.collector.rate_control import RateController
from rokstad.collector.receiver import Receiver
from rokstad.collector.scheduler import Scheduler
from rokstad.collector.sensor_table import SensorTable
from rokstad.collector.shaking import ShakingDetector
from rokstad.collector.side_information import SideInformation
from rokstad.collector.statistics import LinkStatistics
from rokstad.prediction.anchors import Anchors
from rokstad.prediction.group import Group
from rokstad.protocol.envelopes import ROUGHNESS_SECONDS, measure_roughness
from rokstad.protocol.records import Block
from rokstad.protocol.schedule import Airtime
from rokstad.structs import compiled_struct


@compiled_struct
class RoutinePath:
    """Decodes the blocks of the slots that `Scheduler.is_routine` selects."""

    _table: SensorTable
    _accounts: BlockAccounts
    _learner: CostLearner
    _statistics: LinkStatistics
    _anchors: Anchors
    _detector: ShakingDetector
    _airtime: Airtime
    # The packed symbols of the last block.
    _payload: ByteArray

    def __init__(
        self, receiver: Receiver, scheduler: Scheduler, rate_controller: RateController,
        side_information: SideInformation, statistics: LinkStatistics, detector: ShakingDetector,
        airtime: Airtime,
    ) -> None:  # fmt: skip
        self._receiver, self._scheduler, self._airtime = receiver, scheduler, airtime
        self._table, self._accounts = scheduler.table, scheduler.accounts
        self._learner, self._statistics = rate_controller.learner, statistics
        self._anchors, self._detector = side_information.anchors, detector
        self._payload = np.empty(MAX_SYMBOL_BYTES * scheduler.rotation.block_length, np.uint8)

    def receive_block(self, block: BlockId, slot: Slot, payload: bytes) -> Block | None:
        """Return the record of `block`, or None if `slot` needs the general path."""
        reception = self._receiver.attempt_block(block, slot, payload)
        if not (reception and reception.group and reception.symbols is not None):
            return None
        (end, address, start), symbols = block, reception.symbols
        payload_size = self._learn_block(
            address, start, symbols, reception.group, reception.index,
            reception.prediction or get_empty_prediction(), len(payload), slot.size,
            reception.body_size, reception.is_truncated, self._scheduler.frontier,
        )  # fmt: skip
        if not payload_size:
            return None
        self._statistics.record_packet("syndrome" if reception.lanes else "self_contained", payload)
        row = self._table.rows[address]
        row.rate.unverified_count = 0
        row.series.append_range(end)
        return Block(address, start, end, self._payload[:payload_size].tobytes())

    @allocation_free_kernel
    def _learn_block(
        self, address: int, start: int, symbols: IntArray, group: Group, index: int,
        prediction: Prediction, size: int, max_size: int, body_size: int, is_truncated: bool,
        frontier: int,
    ) -> int:  # fmt: skip
        """Return the size of `_payload`, or 0 for a block with markers.

        Its packet had `size` of its grant's `max_size` bytes. `body_size` is negative after a
        syndrome.
        """
        if has_markers(symbols):
            return 0
        row, end = self._table.rows[address], start + len(symbols)
        self._table.record_slot(row, end, 0, end, True)
        row.unaccounted_us += self._airtime.get_cell(max_size)
        row.duty.spend_credit(end, self._airtime.get_duration(size))
        self._statistics.record_slot(0, False)

        self._anchors.record_symbols(address, start, symbols)
        cost_bits = group.learn_block(index, start, symbols, prediction)
        is_settled, jump_probability = group.describe_fit(index)
        is_settled &= not math.isnan(cost_bits)

        self._learner.learn_transfer(address, True, body_size < 0, is_truncated, 0, 0)
        self._learner.learn_samples(
            address, end, symbols, True, 0, body_size, cost_bits, is_settled, jump_probability
        )
        size = size - HEADER_BYTES if body_size < 0 else body_size
        self._accounts.record_block(row, start, end, size, 0, 0, frontier, end)
        self._statistics.record_block(address, start, end, end)
        if len(symbols) >= ROUGHNESS_SECONDS:
            self._detector.record_block(address, end, measure_roughness(symbols))
        return write_symbols(symbols, self._payload)
