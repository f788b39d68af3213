"""The scenario format: `scenario.toml` and the two files that it names."""

import re
import reprlib
import tomllib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Any

import msgspec
import tomli_w

from rokstad.arrays import FloatArray
from rokstad.errors import DECODE_ERRORS, InvalidInputError
from rokstad.formats.inventory_file import read_inventory, write_inventory
from rokstad.formats.readings_file import ReadingsFile, write_readings
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.link import MAX_BYTES_PER_SECOND, RadioBudget
from rokstad.protocol.radio_limits import validate_budget

# The size limit of `scenario.toml`.
MAX_SCENARIO_BYTES = 4 << 20
# The limit of an event's start and duration.
MAX_EVENT_SECONDS = 366 * 86_400
# The file in which `rokstad import` describes the scenario beside it.
IMPORT_REPORT_NAME = "import.json"

_Probability = Annotated[float, msgspec.Meta(ge=0, le=1)]
# At 1, no packet would arrive intact in its slot, and a run would never end.
_FailureProbability = Annotated[float, msgspec.Meta(ge=0, lt=1)]
_Seconds = Annotated[int, msgspec.Meta(ge=0, le=MAX_EVENT_SECONDS)]
_FileName = Annotated[str, msgspec.Meta(pattern=r"^[^\x00]+$")]


class RadioSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `[radio]` table. Each link has its own budget and its own losses."""

    bytes_per_second: int = 250
    packet_overhead_bytes: int = 0
    loss: _FailureProbability = 0.05
    burst_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_EVENT_SECONDS)] = 0.0
    duplicate: _Probability = 0.0
    corrupt: _FailureProbability = 0.0
    reorder: _FailureProbability = 0.0
    guard_ms: float = 0.0
    sensor_delay_ms: float = 0.0
    timestamp_jitter_ms: float = 0.0
    timestamp_offset_ms: Annotated[float, msgspec.Meta(ge=0, le=100)] = 0.0
    max_packet_bytes: int = MAX_BYTES_PER_SECOND
    downlink_duty_cycle: float = 1.0

    def __post_init__(self) -> None:
        validate_budget(self.budget)

    @property
    def budget(self) -> RadioBudget:
        """The settings that the collector knows."""
        return RadioBudget(*(getattr(self, name) for name in RadioBudget.__struct_fields__))


class _Event(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    link: str
    start: _Seconds


class RadioOutage(_Event, frozen=True, tag="radio_outage"):
    """Every packet of `link` is lost. `start` is in seconds from the first reading."""

    duration: _Seconds


class BackhaulOutage(_Event, frozen=True, tag="backhaul_outage"):
    """The gateway and the edge collector of `link` cannot reach the cluster. The radio works."""

    duration: _Seconds


class SensorReboot(_Event, frozen=True, tag="sensor_reboot"):
    """`fraction` of the link's sensors lose their RAM and are off the air for `duration`."""

    duration: _Seconds = 0
    fraction: _Probability = 1.0


class WeakPath(_Event, frozen=True, tag="weak_path"):
    """The sensors with these ids have their own independent `loss`, in each direction."""

    duration: _Seconds
    sensors: tuple[str, ...]
    loss: _Probability


ScenarioEvent = RadioOutage | BackhaulOutage | SensorReboot | WeakPath


class ScenarioSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of `scenario.toml`. Paths are relative to that file."""

    seed: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] = 1
    sensors: _FileName = "sensors.csv"
    readings: _FileName = "readings.parquet"
    radio: RadioSettings = RadioSettings()
    events: tuple[ScenarioEvent, ...] = ()


@dataclass(frozen=True)
class Scenario:
    """A validated scenario. `sensors` is in file order, and `start` is in Unix seconds."""

    path: Path
    seed: int
    sensors: list[SensorInfo] = field(repr=False)
    radio: RadioSettings
    events: tuple[ScenarioEvent, ...]
    start: int
    row_count: int
    readings: ReadingsFile = field(repr=False)

    def iterate_readings(self, sensor_ids: Sequence[str]) -> Iterator[FloatArray]:
        """Yield consecutive chunks [seconds, `sensor_ids`]. NaN means no sample."""
        return self.readings.iterate_chunks(sensor_ids)


def load_scenario(path: Path) -> Scenario:
    """Validate and open the scenario at `path`: a `scenario.toml` or its directory."""
    if path.is_dir():
        path /= "scenario.toml"
    settings = read_settings(path)
    # One file can describe both the field and the cluster, which also has sensors without a radio.
    if not (sensors := list(filter(has_radio, read_inventory(path.parent / settings.sensors)))):
        raise InvalidInputError(f"{path.parent / settings.sensors}: no sensor has a link")
    _validate_events(path, settings, sensors)
    sensor_ids = [sensor.sensor_id for sensor in sensors]
    readings = ReadingsFile(path.parent / settings.readings, sensor_ids)
    return Scenario(
        path=path,
        seed=settings.seed,
        sensors=sensors,
        radio=settings.radio,
        events=settings.events,
        start=readings.start,
        row_count=readings.row_count,
        readings=readings,
    )


def _validate_events(path: Path, settings: ScenarioSettings, sensors: list[SensorInfo]) -> None:
    sensor_links = {sensor.sensor_id: sensor.link for sensor in sensors}
    links = set(sensor_links.values())
    for index, event in enumerate(settings.events):
        if event.link not in links:
            raise InvalidInputError(
                f"{path}: events[{index}].link: {event.link!r} is not in {settings.sensors}"
            )
        for sensor_id in event.sensors if isinstance(event, WeakPath) else ():
            if sensor_links.get(sensor_id) != event.link:
                raise InvalidInputError(
                    f"{path}: events[{index}].sensors: {sensor_id!r} is not on link "
                    f"{event.link!r} in {settings.sensors}"
                )


class _ImportReport(msgspec.Struct):
    interval_seconds: Annotated[float, msgspec.Meta(gt=0, le=MAX_EVENT_SECONDS)]


def read_row_interval(scenario: Scenario) -> float:
    """Return the seconds between the recorded times of consecutive rows: 1, unless imported."""
    path = scenario.readings.path.with_name(IMPORT_REPORT_NAME)
    if not path.exists():
        return 1.0
    try:
        return msgspec.json.decode(path.read_bytes(), type=_ImportReport).interval_seconds
    except DECODE_ERRORS as error:
        raise InvalidInputError(f"{path}: not a report of `rokstad import`: {error}") from error


def read_settings(path: Path) -> ScenarioSettings:
    """Parse and validate `scenario.toml` without opening the files that it names."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_SCENARIO_BYTES + 1)
        if len(text) > MAX_SCENARIO_BYTES:
            raise ValueError(f"it is larger than {MAX_SCENARIO_BYTES} bytes")
        document = tomllib.loads(text)
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the scenario: {error.strerror}") from error
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"{path}: not a valid scenario TOML file: {error}") from error
    events = document.get("events")
    for event in events if isinstance(events, list) else ():
        if isinstance(event, dict):
            _convert_ids_to_text(event)
    return _parse_settings(document, str(path))


def _convert_ids_to_text(event: dict[str, Any]) -> None:
    if type(event.get("link")) is int:
        event["link"] = str(event["link"])
    if isinstance(event.get("sensors"), list):
        event["sensors"] = [str(item) if type(item) is int else item for item in event["sensors"]]


def parse_radio_options(**options: float) -> RadioSettings:
    """Validate command-line options that are named like the `[radio]` keys."""
    return _parse_settings({"radio": options}, "options").radio


def _parse_settings(document: dict[str, Any], source: str) -> ScenarioSettings:
    """Validate `document`. Error messages begin with `source`."""
    try:
        return msgspec.convert(document, ScenarioSettings, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{source}: {_describe_error(error, document)}") from error


def write_settings(path: Path, settings: ScenarioSettings) -> None:
    """Write `scenario.toml` with every radio key, in a form to which events can be appended."""
    document = msgspec.to_builtins(settings)
    tables = [f"\n[[events]]\n{tomli_w.dumps(event)}" for event in document.pop("events")]
    path.write_text(tomli_w.dumps(document) + "".join(tables), encoding="utf-8")


def claim_directory(marker_path: Path) -> None:
    """Create `marker_path`, which shows that the calling command wrote the scenario beside it.

    Raises `InvalidInputError` if a file of a scenario is there without that marker.
    """
    settings = ScenarioSettings()
    for name in ("scenario.toml", settings.sensors, settings.readings):
        if (path := marker_path.with_name(name)).exists() and not marker_path.exists():
            raise InvalidInputError(
                f"{path}: this command did not write it and would overwrite it; "
                "remove it or choose another directory"
            )
    marker_path.parent.mkdir(parents=True, exist_ok=True)
    marker_path.touch()


def write_scenario(
    output_directory: Path,
    settings: ScenarioSettings,
    sensors: Sequence[SensorInfo],
    start: int,
    series: FloatArray,
) -> Path:
    """Write a scenario with `series` [sensors, seconds]. Return the path of `scenario.toml`."""
    output_directory.mkdir(parents=True, exist_ok=True)
    path = output_directory / "scenario.toml"
    # An interrupted write must not leave a loadable mixture of old and new files.
    path.unlink(missing_ok=True)
    write_inventory(output_directory / settings.sensors, sensors)
    sensor_ids = [sensor.sensor_id for sensor in sensors]
    write_readings(output_directory / settings.readings, sensor_ids, start, series)
    write_settings(path, settings)
    return path


def _describe_error(error: msgspec.ValidationError, document: dict[str, Any]) -> str:
    """Return msgspec's message as "field: problem, got value"."""
    problem, separator, location = str(error).rpartition(" - at `$.")
    if not separator:
        return str(error)
    location = location.removesuffix("`")
    value: Any = document
    for key in re.findall(r"\w+", location):
        value = value[int(key)] if isinstance(value, list) else value.get(key, {})
    if problem.startswith("Expected"):
        problem = f"{problem.partition(', got')[0].lower()}, got {reprlib.repr(value)}"
    elif location.endswith(".type"):
        names = "radio_outage, backhaul_outage, sensor_reboot or weak_path"
        problem = f"expected {names}, got {reprlib.repr(value)}"
    return f"{location}: {problem}"
