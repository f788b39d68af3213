"""The methods of the Python client."""

import gzip
import secrets
import time
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self, TypedDict, TypeVar, Unpack
from urllib.parse import quote

import httpx
import msgspec
import pyarrow as pa

from rokstad.client.arguments import (
    Names,
    Step,
    Time,
    build_parameters,
    convert_scalar,
    format_step,
)
from rokstad.client.entries import EntryMethods
from rokstad.client.failover import NodePool, ResponseFile
from rokstad.client.settings import load_client_settings
from rokstad.client.tables import (
    DEPARTURE_SCHEMA,
    DRIFT_POINT_SCHEMA,
    EXTREMES_SCHEMA,
    GAP_SCHEMA,
    LATEST_SCHEMA,
    SENSOR_SCHEMA,
    build_table,
)
from rokstad.delivery import views
from rokstad.delivery.annotations import AnnotationType
from rokstad.delivery.extreme_views import ExtremesList, ExtremesOrder
from rokstad.delivery.formula_views import (
    FormulaChange,
    FormulaDefinition,
    FormulaHistory,
    FormulaList,
    FormulaResult,
    FormulaUpdate,
    FormulaView,
)
from rokstad.delivery.register_views import (
    AnnotationList,
    AnnotationView,
    ExcludedList,
    ExcludedRange,
    InclusionResult,
    InstallationList,
    InstallationView,
)
from rokstad.delivery.schemas import (
    CHECKPOINT_KEY,
    GENERATION_HEADER,
    IDEMPOTENCY_HEADER,
    REVISION_KEY,
    ROW_COUNT_HEADER,
    SNAPSHOT_KEY,
    OptionalColumn,
    State,
    decode_dictionaries,
    get_result_schema,
)
from rokstad.delivery.times import format_time
from rokstad.drift.views import AcceptedList, DepartureList, DriftSeries
from rokstad.errors import UnavailableError

_Body = TypeVar("_Body")

# A stream sends a checkpoint every second, so a longer silence means a paused or partitioned node.
_STREAM_TIMEOUT_SECONDS = 4.0
# The most that a consumer's time for one batch counts toward that timeout while a link has no
# owner. A slow consumer so gets several batches from each node, of which the first is empty.
_MAX_CONSUMER_SECONDS = 1.0
# Longer than a node waits for the failover of a link.
_QUERY_TIMEOUT_SECONDS = 20.0
_STATUS_TIMEOUT_SECONDS = 8.0
# Its response begins only after every sensor has been read. Probes detect a silent node sooner.
EXTREMES_TIMEOUT_SECONDS = 600.0
# A change of 100,000 formulas takes up to a minute.
_FORMULA_TIMEOUT_SECONDS = 120.0


class Selectors(TypedDict, total=False):
    """Selects the sensors that match any value of every given selector."""

    sensor: Names
    link: Names
    dam: Names
    kind: Names


class QueryOptions(Selectors, total=False):
    """The selectors and the other parameters of /readings that have no keyword of their own."""

    address: int | None
    branch: str | None
    state: State | Sequence[State] | None
    column: OptionalColumn | Sequence[OptionalColumn] | None
    timezone: str | None


class SensorEdit(TypedDict, total=False):
    """New values of a sensor's fields. None removes a limit or an attribute."""

    unit: str
    description: str
    valid_min: float | None
    valid_max: float | None
    attributes: dict[str, str | None]


class FormulaOptions(TypedDict, total=False):
    """The fields of a `FormulaDefinition` that have no keyword of their own."""

    constants: dict[str, float]
    max_age: int | None
    kind: str | None
    unit: str | None
    description: str | None


@dataclass(frozen=True)
class StreamBatch:
    """Readings of a stream, and the state of the stream after them."""

    readings: pa.Table
    checkpoint: views.Checkpoint

    @property
    def cursor(self) -> str:
        """Resumes the stream after this batch."""
        return self.checkpoint.cursor


@dataclass(frozen=True)
class ResultBatch:
    """Rows of a query, with dictionary-encoded strings, and the number of rows after them.

    That number is None in a selection by state. `revision` is that of the register.
    """

    readings: pa.RecordBatch
    remaining_row_count: int | None
    revision: int = 0


@dataclass(frozen=True)
class ExpectedValues:
    """A sensor's expected values and residuals, and the weights of its neighbours by id."""

    series: pa.Table
    neighbours: dict[str, float]


class Client(EntryMethods):
    """A client of a cluster's HTTP API that fails over between nodes.

    Methods raise `InvalidInputError` for a refused request, and `UnavailableError` if no node
    could answer for `retry_seconds`. They never return a partial result.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_file: str | Path | None = None,
        *,
        retry_seconds: float = 30.0,
    ) -> None:
        self._nodes = NodePool(urls, token, ca_file, retry_seconds)
        self._node_count = len(urls)

    @classmethod
    def from_directory(cls, path: str | Path, *, retry_seconds: float = 30.0) -> Self:
        """Connect with the settings of a client.toml, or of a directory that has one."""
        settings = load_client_settings(Path(path))
        return cls(settings.urls, settings.token, settings.ca_file, retry_seconds=retry_seconds)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections."""
        self._nodes.close()

    def read_readings(
        self,
        *,
        start: Time = None,
        end: Time = None,
        step: Step = None,
        **options: Unpack[QueryOptions],
    ) -> pa.Table:
        """Return the readings of `[start, end)`, or their aggregates per `step`."""
        batches = self.iterate_readings(start=start, end=end, step=step, **options)
        columns = build_parameters({"column": options.get("column")}).get("column", ())
        schema = get_result_schema(step, columns)
        return decode_dictionaries((batch.readings for batch in batches), schema)

    def iterate_readings(
        self,
        *,
        start: Time = None,
        end: Time = None,
        step: Step = None,
        **options: Unpack[QueryOptions],
    ) -> Generator[ResultBatch, None, None]:
        """Yield the rows of `read_readings` in batches, for results larger than memory."""
        # It imports Numba, and Arrow then imports pandas, which doubles the time of other calls.
        from rokstad.delivery import packed_readings

        body = build_parameters(options, start, end)
        body.update(format="arrow", compression="zstd", step=format_step(step))
        if step is not None:
            body["column"] = [*body.get("column", ()), "time_error_seconds"]
        schema = get_result_schema(step, body.get("column", ()))

        def parse_response(response: httpx.Response) -> Iterator[ResultBatch]:
            header = response.headers.get(ROW_COUNT_HEADER)
            remaining_row_count = None if header is None else int(header)
            file = ResponseFile(response)
            reader = pa.ipc.open_stream(file)
            snapshot = reader.schema.metadata[SNAPSHOT_KEY].decode()
            revision = int(reader.schema.metadata[REVISION_KEY])
            for batch in reader:
                if batch.num_rows and batch.schema == packed_readings.PACKED_SCHEMA:
                    batch = packed_readings.unpack_readings(batch, schema)
                if not batch.num_rows:  # Also a page whose entries were all withdrawn.
                    continue
                if remaining_row_count is not None:
                    remaining_row_count -= batch.num_rows
                body["snapshot"] = snapshot
                body["after_sensor"] = batch["sensor_id"][-1].as_py()
                body["after_time"] = format_time(batch["timestamp"][-1].value // 1_000_000)
                yield ResultBatch(batch.replace_schema_metadata(), remaining_row_count, revision)
            # Reading to the end of the body also lets the connection be reused.
            if file.read() or remaining_row_count:
                raise UnavailableError(f"the result ended with {remaining_row_count=}")

        return self._nodes.iterate_response(
            "POST",
            "/api/v1/readings",
            parse_response,
            timeout_seconds=_QUERY_TIMEOUT_SECONDS,
            headers={packed_readings.PACKING_HEADER: packed_readings.PACKING_VERSION},
            json=body,
        )

    def stream_readings(
        self, *, start: Time = None, cursor: str | None = None, **selectors: Unpack[Selectors]
    ) -> Generator[StreamBatch, None, None]:
        """Follow the ordered stream indefinitely. An idle stream yields an empty batch per second.

        `start` is a time, "latest" for each sensor's newest reading, or None for its first.
        `cursor` resumes an earlier stream, and replaces all other arguments.
        """
        from rokstad.delivery import packed_readings

        body = build_parameters(selectors, start) | {"cursor": cursor}
        body.update(format="arrow", compression="zstd")

        def parse_response(response: httpx.Response) -> Iterator[StreamBatch]:
            reader = pa.ipc.open_stream(ResponseFile(response))
            available_at = time.monotonic()
            for batch, metadata in reader.iter_batches_with_custom_metadata():
                checkpoint = msgspec.json.decode(metadata[CHECKPOINT_KEY], type=views.Checkpoint)
                for name in ("start", *Selectors.__annotations__):
                    body.pop(name, None)
                body["cursor"] = checkpoint.cursor
                yielded_at = time.monotonic()
                rows = (
                    packed_readings.unpack_blocks(batch)
                    if batch.schema == packed_readings.PACKED_SCHEMA
                    else batch
                )
                yield StreamBatch(decode_dictionaries([rows], rows.schema), checkpoint)
                available_at += max(time.monotonic() - yielded_at - _MAX_CONSUMER_SECONDS, 0)
                if not checkpoint.unavailable_links or self._node_count == 1:
                    available_at = time.monotonic()
                elif time.monotonic() - available_at > _STREAM_TIMEOUT_SECONDS:
                    # The node may be partitioned from an owner that the next node reaches.
                    raise UnavailableError(f"no owner of link {checkpoint.unavailable_links[0]!r}")
            raise UnavailableError("the node ended the stream")

        return self._nodes.iterate_response(
            "POST",
            "/api/v1/stream",
            parse_response,
            timeout_seconds=_STREAM_TIMEOUT_SECONDS,
            headers={packed_readings.PACKING_HEADER: packed_readings.PACKING_VERSION},
            json=body,
        )

    def get_sensors(self, **selectors: Unpack[Selectors]) -> pa.Table:
        """Return the inventory, with each sensor's mode, rate version and age."""
        body = self._get_json("sensors", views.SensorList, build_parameters(selectors))
        return build_table(body.sensors, SENSOR_SCHEMA)

    def get_latest(self, **selectors: Unpack[Selectors]) -> pa.Table:
        """Return each sensor's newest verified reading and its age in seconds."""
        body = self._get_json("latest", views.LatestList, build_parameters(selectors))
        return build_table(body.readings, LATEST_SCHEMA)

    def get_gaps(
        self, *, start: Time = None, end: Time = None, **selectors: Unpack[Selectors]
    ) -> pa.Table:
        """Return the undecoded and lost ranges within `[start, end)`."""
        body = self._get_json("gaps", views.GapList, build_parameters(selectors, start, end))
        return build_table(body.gaps, GAP_SCHEMA)

    def get_extremes(
        self,
        *,
        start: Time = None,
        end: Time = None,
        order: ExtremesOrder = "excursion",
        **selectors: Unpack[Selectors],
    ) -> pa.Table:
        """Return each sensor's extremes and change of level in `[start, end)`, largest first."""
        parameters = build_parameters(selectors, start, end) | {"order": order}
        body = self._get_json("extremes", ExtremesList, parameters, EXTREMES_TIMEOUT_SECONDS)
        return build_table(body.extremes, EXTREMES_SCHEMA)

    def get_installations(self, **selectors: Unpack[Selectors]) -> list[InstallationView]:
        """Return each sensor's installations in time order, with the log of their changes."""
        parameters = build_parameters(selectors)
        return self._get_json("installations", InstallationList, parameters).installations

    def edit_sensors(
        self, sensor: Names, *, reason: str = "", **fields: Unpack[SensorEdit]
    ) -> list[InstallationView]:
        """Correct fields of sensors, and return their installations."""
        body = {**build_parameters({"sensor": sensor}), "reason": reason}
        body |= {name: convert_scalar(value) for name, value in fields.items()}
        return self._send_change("PATCH", "sensors", body, InstallationList).installations

    def abandon_backlogs(self, sensor: Names, *, reason: str = "") -> list[InstallationView]:
        """Give up what the sensors' ended installations have not delivered, and return those."""
        body = {**build_parameters({"sensor": sensor}), "reason": reason}
        resource = "installations/abandonments"
        return self._send_change("POST", resource, body, InstallationList).installations

    def get_excluded_readings(self, **selectors: Unpack[Selectors]) -> list[ExcludedRange]:
        """Return the ranges of stored readings that are outside their sensor's series."""
        parameters = build_parameters(selectors)
        return self._get_json("installations/excluded", ExcludedList, parameters).excluded

    def include_readings(
        self,
        sensor: str | None = None,
        address: int | None = None,
        *,
        branch: str | None = None,
        link: str | None = None,
        dam: str | None = None,
        start: Time = None,
        end: Time = None,
        reason: str = "",
    ) -> InclusionResult:
        """Bring the excluded readings of a device into its sensor's series, as a new revision.

        Without `start` or `end`, that side stops at the readings of the sensor's other devices.
        `branch` names a second device at `address`, which the sensor follows unless `end` is given.
        Without `address`, it takes what an abandoned spool has supplied for `lost` seconds, for
        all the devices of `sensor`, `link` or `dam`.
        """
        body = build_parameters({}, start, end)
        body.update(
            sensor=sensor, address=address, branch=branch, link=link, dam=dam, reason=reason
        )
        return self._send_change("POST", "installations/inclusions", body, InclusionResult)

    def get_formulas(self, **selectors: Unpack[Selectors]) -> list[FormulaView]:
        """Return the formulas of computed sensors, with their effective dates and constants."""
        return self._get_json("formulas", FormulaList, build_parameters(selectors)).formulas

    def get_formula_history(self, **selectors: Unpack[Selectors]) -> list[FormulaChange]:
        """Return who changed which formula or constant, when and why."""
        parameters = build_parameters(selectors)
        return self._get_json("formulas/history", FormulaHistory, parameters).changes

    def set_formula(
        self,
        sensor: str,
        expression: str | None = None,
        *,
        start: Time = None,
        reason: str = "",
        **options: Unpack[FormulaOptions],
    ) -> FormulaResult:
        """Define `sensor` by `expression` from `start` until its next formula, or for all time."""
        start_text = build_parameters({}, start).get("start")
        definition = FormulaDefinition(sensor, expression, start_text, **options)
        return self.set_formulas([definition], reason=reason)

    def set_formulas(
        self, definitions: Sequence[FormulaDefinition], *, reason: str = "", dry_run: bool = False
    ) -> FormulaResult:
        """Set all of `definitions` or none. `client.formula_file` reads them from a file."""
        update = FormulaUpdate(list(definitions), reason, dry_run)
        response = self.send_request(
            "PUT",
            "/api/v1/formulas",
            content=gzip.compress(msgspec.json.encode(update, enc_hook=convert_scalar), 6),
            headers={"Content-Type": "application/json", "Content-Encoding": "gzip"},
            timeout_seconds=_FORMULA_TIMEOUT_SECONDS,
        )
        return msgspec.json.decode(response.content, type=FormulaResult)

    def redate_formula(
        self, sensor: str, *, start: Time = None, new_start: Time = None, reason: str = ""
    ) -> FormulaResult:
        """Let the formula from `start` take effect at `new_start`. None is the beginning."""
        body = {"sensor": sensor, "reason": reason} | build_parameters({}, start)
        body["new_start"] = build_parameters({}, new_start).get("start")
        return self._send_change("PATCH", "formulas", body, FormulaResult)

    def remove_formulas(
        self, sensor: Names, *, start: Time = None, reason: str = ""
    ) -> FormulaResult:
        """Remove the sensors' formulas that take effect at `start`, or all their formulas."""
        body = build_parameters({"sensor": sensor}, start) | {"reason": reason}
        return self._send_change("PUT", "formulas/removals", body, FormulaResult)

    def get_annotations(
        self,
        *,
        start: Time = None,
        end: Time = None,
        undone: bool = False,
        **selectors: Unpack[Selectors],
    ) -> list[AnnotationView]:
        """Return the flags and notes that overlap `[start, end)`; with `undone`, those too."""
        parameters = build_parameters(selectors, start, end) | {"undone": undone}
        return self._get_json("annotations", AnnotationList, parameters).annotations

    def add_annotation(
        self,
        annotation_type: AnnotationType,
        text: str,
        *,
        start: Time,
        end: Time,
        sensor: str | None = None,
        dam: str | None = None,
    ) -> AnnotationView:
        """Flag `[start, end)` of a sensor as invalid, or add a note on a sensor or a dam."""
        body: dict[str, object] = {"type": annotation_type, "text": text}
        body |= {"sensor": convert_scalar(sensor), "dam": convert_scalar(dam)}
        body |= build_parameters({}, start, end)
        return self._send_change("POST", "annotations", body, AnnotationView)

    def undo_annotation(self, annotation_id: str) -> None:
        """Undo a flag or a note."""
        self.send_request("DELETE", f"/api/v1/annotations/{quote(annotation_id, safe='')}")

    def get_departures(self, **selectors: Unpack[Selectors]) -> pa.Table:
        """Return the sensors that depart from their expected values."""
        body = self._get_json("drift", DepartureList, build_parameters(selectors))
        return build_table(body.departures, DEPARTURE_SCHEMA)

    def read_expected_values(
        self, sensor: str, *, start: Time = None, end: Time = None, step: Step = 60
    ) -> ExpectedValues:
        """Return what a sensor's neighbours predict for it, per `step` seconds."""
        parameters = build_parameters({"sensor": sensor}, start, end) | {"step": format_step(step)}
        body = self._get_json("drift/series", DriftSeries, parameters)
        neighbours = {each.sensor_id: each.weight for each in body.neighbours}
        return ExpectedValues(build_table(body.series, DRIFT_POINT_SCHEMA), neighbours)

    def accept_departures(self, *, comment: str = "", **selectors: Unpack[Selectors]) -> pa.Table:
        """Accept the new behaviour of each `sensor`, or else each `link`'s link-wide change."""
        body = build_parameters(selectors) | {"comment": comment}
        accepted = self._send_change("POST", "drift/acceptances", body, AcceptedList).accepted
        return build_table(accepted, DEPARTURE_SCHEMA)

    def get_links(self) -> list[views.LinkView]:
        """Return the placement and health of every link."""
        return self._get_json("links", views.LinkList, {}, _STATUS_TIMEOUT_SECONDS).links

    def get_cluster(self) -> views.ClusterView:
        """Return the state of the nodes and links."""
        return self._get_json("cluster", views.ClusterView, {}, _STATUS_TIMEOUT_SECONDS)

    def send_request(
        self,
        method: str,
        path: str,
        params: Mapping[str, Any] | None = None,
        json: object = None,
        *,
        content: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        timeout_seconds: float = _QUERY_TIMEOUT_SECONDS,
    ) -> httpx.Response:
        """Return the response of any route.

        A change applies at most once: a POST is repeated only if it was never sent, and the copies
        of a PUT, PATCH or DELETE have one idempotency key. If the node states no generation, which
        a key needs, those are treated like a POST.
        """
        keys = {}
        if is_keyed := method.upper() in ("PUT", "PATCH", "DELETE"):
            generation = self.send_request("GET", "/readyz").headers.get(GENERATION_HEADER)
            if generation is not None:
                keys = {IDEMPOTENCY_HEADER: secrets.token_hex(16), GENERATION_HEADER: generation}

        def parse_response(response: httpx.Response) -> Iterator[httpx.Response]:
            response.read()
            yield response

        [response] = self._nodes.iterate_response(
            method,
            path,
            parse_response,
            timeout_seconds=timeout_seconds,
            is_idempotent=bool(keys) if is_keyed else method.upper() != "POST",
            is_change=is_keyed,
            headers={**(headers or {}), **keys},
            content=content,
            params=params,
            json=json,
        )
        return response

    def _send_change(
        self, method: str, resource: str, body: object, body_type: type[_Body]
    ) -> _Body:
        if method == "POST":
            # A failed POST is not repeated, so a read first selects a node that can execute it.
            self.send_request("GET", "/readyz")
        response = self.send_request(method, f"/api/v1/{resource}", json=body)
        return msgspec.json.decode(response.content, type=body_type)

    def _get_json(
        self,
        resource: str,
        body_type: type[_Body],
        parameters: Mapping[str, Any],
        timeout_seconds: float = _QUERY_TIMEOUT_SECONDS,
    ) -> _Body:
        path = f"/api/v1/{resource}"
        response = self.send_request("GET", path, parameters, timeout_seconds=timeout_seconds)
        return msgspec.json.decode(response.content, type=body_type)
