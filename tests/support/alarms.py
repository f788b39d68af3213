"""A link's alarm monitor with an in-memory store of blocks and state records."""

import itertools
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.chunks import ChunkWriter
from rokstad.alarms.model import Acknowledgement, Alarm
from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.rules import Rule
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState, encode_page
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.protocol.inventory import Change, SensorInfo
from rokstad.protocol.ranges import add_range
from rokstad.protocol.records import Block, Envelope, NewestReading

NOW = 1_800_000_000.0
_CHUNK_NUMBERS = itertools.count()


def create_sensors(count: int, **fields) -> list[SensorInfo]:
    return [
        SensorInfo(f"s{address}", "dam", "link", "strain", unit="mm", address=address, **fields)
        for address in range(count)
    ]


class MonitorHarness:
    def __init__(self, rules: Sequence[Rule], sensor_count: int = 1, **sensor_fields) -> None:
        self.rules, self.sensors = rules, create_sensors(sensor_count, **sensor_fields)
        self.blocks: list[Block] = []
        self.envelopes: list[Envelope] = []
        self.records: dict[str, bytes] = {}
        self.series_starts: dict[int, int] = {}
        self.lost: dict[int, list[tuple[int, int]]] = {}
        self.has_archive, self.chunks = True, {}
        self.predecessors = {}
        self.fail_over()

    def fail_over(self) -> None:
        """Replace the monitor by one that knows only the records and the stored blocks."""
        self.state = LinkAlarmState("link", self.records)
        self.state.predecessors = self.predecessors
        self._writer = ChunkWriter(lambda: str(next(_CHUNK_NUMBERS)))
        self.monitor = LinkMonitor(
            self.prepare_update(self.rules),
            max_age=60,
            series_starts=self.series_starts,
            now=NOW,
            lost=self.lost,
        )
        for address in self.monitor.list_revalidated_addresses():
            ranges = self.monitor.find_revalidated_ranges(address)
            blocks = self._read_blocks(self.monitor.values.list_revision_inputs(address, ranges))
            self.monitor.revalidate_readings(address, ranges, blocks, now=NOW)
        self.evaluate_stored_blocks()

    def reinstall_sensor(self, address: int, second: int, action="replaced", **fields) -> int:
        """Continue a series at a new address, which is returned. That begins a new ownership."""
        old, new_address = self.sensors[address], len(self.sensors)
        changes = (Change(action, "kari", 0),)
        self.sensors.append(
            replace(old, address=new_address, valid_from=second, changes=changes, **fields)
        )
        self.retire_sensor(address, second)
        return new_address

    def retire_sensor(self, address: int, second: int) -> None:
        self.sensors[address] = replace(self.sensors[address], valid_until=second)
        self.commit_state()
        self.fail_over()

    def set_rules(self, rules: Sequence[Rule]) -> None:
        self.rules = rules
        self.monitor.apply_update(
            self.prepare_update(rules), series_starts=self.series_starts, now=NOW
        )

    def prepare_update(self, rules: Sequence[Rule]) -> RuleUpdate:
        update = RuleUpdate(self.state, self.sensors, rules)
        update.set_newest_blocks(self._read_blocks(update.find_newest_ranges()))
        return update

    def evaluate_stored_blocks(self) -> None:
        covered = {}
        for block in self.blocks:
            add_range(covered.setdefault(block.stream_id, []), block.start, block.end)
        blocks = self._read_blocks(self.monitor.find_unevaluated_ranges(covered))
        self._evaluate_blocks([*blocks, *self.envelopes])

    def add_values(self, start: int, values: Sequence[float], address: int = 0) -> None:
        symbols = quantize_values(np.array(values, float), self.sensors[address].error_bound)
        self.add_blocks([Block(address, start, start + len(values), pack_symbols(symbols))])

    def add_newest_reading(self, second: int, value: float, address: int = 0) -> None:
        symbols = quantize_values(np.array([value], float), self.sensors[address].error_bound)
        self._evaluate_blocks([NewestReading(address, second, symbols.item())])

    def add_envelope(self, start: int, values: Sequence[float], address: int = 0) -> None:
        symbols = quantize_values(np.array(values, float), self.sensors[address].error_bound)
        indices = np.flatnonzero(~np.isnan(values))
        *extremes, last = (int(each) for each in (*np.sort(symbols[indices])[[0, -1]], indices[-1]))
        fields = *extremes, int(symbols[last]), start + last, True
        self.envelopes.append(Envelope(address, start, start + len(values), *fields))
        self._evaluate_blocks(self.envelopes[-1:])

    def add_blocks(self, blocks: list[Block], *, has_history: bool = True) -> None:
        self.blocks += blocks
        if has_history:
            self._evaluate_blocks(blocks)
        else:
            self.monitor.evaluate_blocks(blocks, now=NOW)

    def commit_state(self) -> None:
        log = self.state.log
        self.records[CHECKPOINT_KEY] = self.state.encode_checkpoint()
        log.committed_sequence = log.next_sequence
        if self.has_archive:
            chunks = self._writer.append_entries(log.get_committed_entries(log.archived_sequence))
            self.chunks |= {chunk.header.key: chunk for chunk in chunks}
            log.archived_sequence = log.committed_sequence
        while page := log.get_next_page():
            self.records.update([encode_page(*page)])
            log.confirm_page(*page)

    def acknowledge_alarms(self) -> None:
        alarm_ids = {alarm.id for alarm in self.get_open_alarms()}
        self.state.table.acknowledge_alarms(alarm_ids, Acknowledgement("kari", NOW, "inspected"))

    def get_open_alarms(self) -> list[Alarm]:
        return self.state.table.get_open_alarms()

    def get_events(self) -> list[tuple[str, str]]:
        self.commit_state()
        events = self.state.log.get_committed_events()
        return [(event.type, event.alarm.trigger.condition) for event in events]

    def _evaluate_blocks(self, blocks: list[Block]) -> None:
        history = self._read_blocks(self.monitor.find_history_ranges(blocks))
        self.monitor.evaluate_blocks(blocks, history, now=NOW)

    def _read_blocks(self, ranges) -> list[Block]:
        return [
            block
            for address, start, end in ranges
            for block in self.blocks
            if block.stream_id == address and block.start < end and start < block.end
        ]
