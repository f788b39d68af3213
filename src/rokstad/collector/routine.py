"""The short path of a routine block: one that its standing grant brings whole, and on time.

Most blocks are such. Nobody waits for them, so they need no reception, no event and no search for
requests. One kernel parses, predicts, searches, learns and packs each, with the functions that the
receiver and its events lead to. A packet that is anything else, or that fails, goes there.
"""

import math
from typing import Annotated

import numpy as np

from rokstad.arrays import ByteArray, IntArray, IntMatrix, allocation_free_kernel
from rokstad.codec.hash_tree import get_targets
from rokstad.codec.lanes import WORD_BYTES, get_no_increments
from rokstad.codec.packing import MAX_SYMBOL_BYTES, write_symbols
from rokstad.codec.path_model import Prediction, get_empty_prediction
from rokstad.codec.quantizer import MISSING
from rokstad.codec.search import MAX_NODES, Workspace, search_tree
from rokstad.codec.self_contained import code_block
from rokstad.collector.accounts import BlockAccounts
from rokstad.collector.cost_learning import CostLearner
from rokstad.collector.coverage import has_markers
from rokstad.collector.decoder import Decoder, get_node_limit
from rokstad.collector.events import Slot
from rokstad.collector.load import HEADER_BYTES
from rokstad.collector.rate_control import RateController
from rokstad.collector.rate_table import load_coding
from rokstad.collector.receiver import Receiver
from rokstad.collector.reception import get_continuation_size, is_cut
from rokstad.collector.risk import RiskBudget
from rokstad.collector.scheduler import Scheduler
from rokstad.collector.sensor_table import SensorTable
from rokstad.collector.shaking import ShakingDetector
from rokstad.collector.side_information import SideInformation
from rokstad.collector.statistics import LinkStatistics
from rokstad.prediction.group import Group
from rokstad.protocol import reports, uplink
from rokstad.protocol.bodies import get_max_body_size
from rokstad.protocol.envelopes import ROUGHNESS_SECONDS, measure_roughness
from rokstad.protocol.rates import CodingFields, Mode
from rokstad.protocol.records import Block
from rokstad.protocol.schedule import Airtime
from rokstad.structs import compiled_struct, interpreted_method

# What became of a packet. A skipped one has had no effect, and a failed one only on the counters.
_SKIPPED, _FAILED, _REJECTED, _DECODED = range(4)
_SYNDROME = Mode.SYNDROME.value


@compiled_struct
class RoutinePath:
    """Decodes the blocks of the slots that are `is_routine`."""

    _table: SensorTable
    _accounts: BlockAccounts
    _learner: CostLearner
    _statistics: LinkStatistics
    _side_information: SideInformation
    _detector: ShakingDetector
    _risk: RiskBudget
    _airtime: Airtime
    _codings: IntMatrix
    _max_body_size: int
    _no_increments: Annotated[IntArray, 3]
    _no_prediction: Prediction
    # Of the last packet: its lane or body, its symbols, their payload, and the search's nodes.
    _data: ByteArray
    _symbols: IntArray
    _payload: ByteArray
    _payload_size: int
    _node_count: int

    def __init__(
        self, receiver: Receiver, decoder: Decoder, scheduler: Scheduler,
        rate_controller: RateController, side_information: SideInformation,
        statistics: LinkStatistics, detector: ShakingDetector, airtime: Airtime,
    ) -> None:  # fmt: skip
        self._receiver, self._decoder, self._risk = receiver, decoder, decoder.risk
        self._scheduler, self._table, self._accounts = (
            scheduler,
            scheduler.table,
            scheduler.accounts,
        )
        self._learner, self._codings = rate_controller.learner, rate_controller.table.codings
        self._packed_rates = rate_controller.table.packed_rates
        self._side_information, self._statistics = side_information, statistics
        self._detector, self._airtime, length = detector, airtime, scheduler.rotation.block_length
        self._max_body_size = get_max_body_size(length)
        self._no_increments, self._no_prediction = get_no_increments(length), get_empty_prediction()
        self._data = np.zeros(self._max_body_size + WORD_BYTES, np.uint8)
        self._symbols = np.empty(length, np.int64)
        self._payload = np.empty(MAX_SYMBOL_BYTES * length, np.uint8)

    def receive_block(self, slot: Slot, payload: bytes, workspace: Workspace) -> Block | None:
        """Return the record of the block of `slot`, or None if the receiver must take `payload`."""
        assert slot.block is not None
        (end, address, start), frontier = slot.block, self._scheduler.frontier
        outcome = self._decode_block(address, start, payload, slot.size, frontier, workspace)
        if outcome == _DECODED:
            return Block(address, start, end, self._payload[: self._payload_size].tobytes())
        if outcome != _SKIPPED:
            self._decoder.counters["search_nodes"] += self._node_count
            self._receiver.record_attempt(slot, [self._symbols.tobytes()] * (outcome == _REJECTED))
        return None

    @allocation_free_kernel
    def _decode_block(
        self, address: int, start: int, payload: bytes, max_size: int, frontier: int,
        workspace: Workspace,
    ) -> int:  # fmt: skip
        """Return the outcome of `payload`, which arrived in a standing grant of `max_size`."""
        coding, size = load_coding(self._codings, address), len(payload)
        end = start + len(self._symbols)
        prefix, self._node_count = reports.read_alert_address(payload), 0
        if (
            self._table.rows[address].awaits_branch
            or not 1 < size <= min(max_size, self._max_body_size)
            or prefix in (address, reports.get_restart_prefix(address))
            or uplink.read_version_bit(payload) != self._codings[address, -1]
            or not self._risk.can_test(coding.tag_bits)
        ):
            return _SKIPPED
        group, index = self._side_information.find_model(address, start, end)
        if group is None:
            return _SKIPPED
        prediction, body_size = self._no_prediction, -1
        if coding.mode == _SYNDROME:
            tag = uplink.read_syndrome_tag(payload, coding)
            found = group.predict_block(index, start, end)
            if tag < 0 or found is None:
                return _SKIPPED
            prediction = found
            if not self._search_block(
                address, start, payload, coding, group, prediction, workspace
            ):
                return _FAILED
        else:
            tag, body_size = self._decode_message(address, start, payload, coding)
        if tag < 0 or has_markers(self._symbols):
            return _SKIPPED
        if not self._verify_symbols(address, start, coding.mode, coding.tag_bits, tag):
            return _REJECTED
        cost_bits = group.learn_block(index, start, self._symbols, prediction)
        is_settled, jump_probability = group.describe_fit(index)
        self._learner.learn_transfer(
            address, True, body_size < 0, is_cut(coding, size, max_size), 0, 0
        )
        self._learner.learn_samples(
            address, end, self._symbols, True, 0, body_size, cost_bits,
            is_settled and not math.isnan(cost_bits), jump_probability,
        )  # fmt: skip
        self._statistics.record_routine_packet(coding.mode, size, self._node_count)
        self._record_block(address, start, size, max_size, body_size, frontier)
        return _DECODED

    def _search_block(
        self, address: int, start: int, payload: bytes, coding: CodingFields, group: Group,
        prediction: Prediction, workspace: Workspace,
    ) -> bool:  # fmt: skip
        """Fill `_symbols` with the first candidate of a quick search, if that finds one."""
        layout = uplink.get_layout(coding, len(payload))
        for index in range(len(payload)):
            self._data[index] = payload[len(payload) - 1 - index]
        seed, targets = self._prepare_search(address, start, layout.bit_count, layout.profile)
        node_limit = min(get_node_limit(len(targets), group.has_heavy_tails, False), MAX_NODES)
        is_resumed = np.bool_(False).item()  # With a literal, Numba would compile the search again.
        is_found, self._node_count = search_tree(
            self._data, targets, layout.activity_weight, layout.paced_bits, self._no_increments,
            layout.bit_count, seed, prediction, is_resumed, node_limit, self._symbols, workspace,
        )  # fmt: skip
        return is_found

    def _decode_message(
        self, address: int, start: int, payload: bytes, coding: CodingFields
    ) -> tuple[int, int]:
        """Fill `_symbols`. Return the tag, or -1 if that is not possible, and the body's size."""
        tag, size = uplink.read_whole_message(payload, coding.tag_bits, self._data)
        previous = self._side_information.anchors.get_previous(address, start)
        if tag < 0 or previous is None:
            return -1, 0
        self._symbols[:] = 0
        header, is_decoding = np.int64(0).item(), np.bool_(True).item()
        code_block(self._symbols, previous + 0, self._data[:size], header, is_decoding)
        return tag, get_continuation_size(size, previous == MISSING)

    @interpreted_method
    def _prepare_search(
        self, address: int, start: int, bit_count: int, profile: int
    ) -> tuple[int, IntArray]:
        seed = uplink.derive_seed(self._receiver.identities[address].key, start)
        return seed, get_targets(len(self._symbols), bit_count, profile)

    @interpreted_method
    def _verify_symbols(self, address: int, start: int, mode: int, tag_bits: int, tag: int) -> bool:
        identity, rate = self._receiver.identities[address], self._packed_rates[address]
        return self._decoder.verify_symbols(
            identity, start, self._symbols, rate, mode, tag_bits, tag
        )

    def _record_block(
        self, address: int, start: int, size: int, max_size: int, body_size: int, frontier: int
    ) -> None:
        """Do what the scheduler and the link do for a slot and its decoded block, and pack that."""
        symbols = self._symbols
        row, end = self._table.rows[address], start + len(symbols)
        row.rate.unverified_count = 0
        row.series.append_range(end)
        self._table.record_slot(row, end, 0, end, True)
        row.unaccounted_us += self._airtime.get_cell(max_size)
        row.duty.spend_credit(end, self._airtime.get_duration(size))
        self._statistics.record_slot(0, False)
        self._side_information.anchors.record_symbols(address, start, symbols)
        size = size - HEADER_BYTES if body_size < 0 else body_size
        self._accounts.record_block(row, start, end, size, 0, 0, frontier, end)
        self._statistics.record_block(address, start, end, end)
        if len(symbols) >= ROUGHNESS_SECONDS:
            self._detector.record_block(address, end, measure_roughness(symbols))
        self._payload_size = write_symbols(symbols, self._payload)
