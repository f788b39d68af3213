"""The alarms of a simulated run, evaluated as by a link's owner but in scenario time."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import Condition
from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.rules import Rule
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.views import create_event_view
from rokstad.delivery.schemas import TIMESTAMP_TYPE
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.records import Record
from rokstad.protocol.value_batches import ValueRecord
from rokstad.simulation.runner import LocalLink

_SCHEMA = pa.schema(
    {
        **dict.fromkeys(("sensor_id", "condition", "type"), pa.string()),
        **dict.fromkeys(("sampled_at", "recorded_at"), TIMESTAMP_TYPE),
        **dict.fromkeys(("link", "severity", "rule", "message", "alarm_id"), pa.string()),
        **dict.fromkeys(("value", "limit"), pa.float64()),
    }
)


class LocalAlarms:
    """The alarm monitor of one `LocalLink`."""

    def __init__(self, local: LocalLink, config: LinkConfig, rules: Sequence[Rule]) -> None:
        self._local, self._sensors = local, config.sensors
        self._state = LinkAlarmState(config.link, {})
        update = RuleUpdate(self._state, config.sensors, rules)
        self._monitor = LinkMonitor(
            update,
            max_age=config.max_age,
            series_starts=local.summary.series_starts,
            now=0,
            lost=local.summary.lost,
        )
        local.set_limits(self._monitor.critical_indices)

    def add_records(
        self,
        second: int,
        records: Iterable[Record],
        alarm_conditions: Mapping[Condition, Iterable[AlarmCondition]],
    ) -> None:
        """Evaluate the `records` that became durable at link time `second`."""
        monitor = self._monitor
        blocks = [each for each in records if isinstance(each, ValueRecord)]
        history = self._local.read_blocks(list(monitor.find_history_ranges(blocks)))
        monitor.evaluate_blocks(blocks, history, now=second)
        self._local.collector.set_urgent_starts(monitor.find_urgent_starts())
        monitor.check_timeouts(second, now=second)
        for condition, current in alarm_conditions.items():
            monitor.apply_conditions(condition, current, now=second)

    def build_table(self) -> pa.Table:
        """Return every event so far."""
        log, rows = self._state.log, []
        log.committed_sequence = log.next_sequence
        for event in log.get_committed_events():
            view = create_event_view(event, self._sensors)
            row = {
                name: getattr(view, name, getattr(view.alarm, name, None)) for name in _SCHEMA.names
            }
            rows.append(
                row | {"alarm_id": view.alarm.id, "value": event.sample and event.sample.value}
            )
        return pa.Table.from_pylist(rows, _SCHEMA)


def write_alarm_events(links: Iterable[LocalAlarms], output_directory: Path) -> None:
    """Write `alarms.parquet` in time order. With no `links`, delete that of an earlier run."""
    path = output_directory / "alarms.parquet"
    path.unlink(missing_ok=True)
    if tables := [link.build_table() for link in links]:
        pq.write_table(pa.concat_tables(tables).sort_by("recorded_at"), path, compression="zstd")
