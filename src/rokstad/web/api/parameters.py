"""Request parameters, which a query string and a JSON body share.

An unknown parameter is refused: a misspelled selector would otherwise select the whole fleet.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import Annotated, Literal, Self, get_origin
from zoneinfo import ZoneInfo

from fastapi import Request
from fastapi.datastructures import QueryParams
from fastapi.dependencies.utils import get_flat_params
from fastapi.exceptions import RequestValidationError
from pydantic import BaseModel, ConfigDict, Field, ValidationError

from rokstad.delivery.cursor import LATEST, Cursor, decode_cursor
from rokstad.delivery.formats import ResultFormat
from rokstad.delivery.grids import CalendarGrid, FixedGrid, Grid
from rokstad.delivery.schemas import OptionalColumn, State
from rokstad.delivery.selection import MAX_SELECTOR_VALUES, Selection
from rokstad.delivery.text import CsvDialect
from rokstad.delivery.times import parse_step, parse_time, parse_time_range, parse_zone
from rokstad.errors import InvalidInputError

_LIST_FIELD = Field(max_length=MAX_SELECTOR_VALUES, fail_fast=True)
_Selector = Annotated[list[str], _LIST_FIELD]
_Columns = Annotated[list[OptionalColumn], _LIST_FIELD, Field(description="Columns to add.")]
# A JSON body can have Unix time as a number. `parse_time` and `parse_step` validate the text.
_Text = Annotated[str, Field(coerce_numbers_to_str=True)]


async def declare_merged_query() -> None:
    """Mark a route that validates its query string with `SelectionParameters.merge_query`."""


async def refuse_unknown_parameters(request: Request) -> None:
    """A dependency of the whole application. FastAPI ignores parameters that a route lacks."""
    if not (request.query_params and request.scope["path"].startswith(("/api/", "/metrics"))):
        return
    dependant = request.scope["route"].dependant
    if any(each.call is declare_merged_query for each in dependant.dependencies):
        return
    if unknown := request.query_params.keys() - {each.alias for each in get_flat_params(dependant)}:
        name, message = min(unknown), "Extra inputs are not permitted"
        raise RequestValidationError(
            [{"loc": ("query", name), "msg": message, "input": request.query_params[name]}]
        )


class SelectionParameters(BaseModel):
    """Selects the sensors that match any value of every given selector."""

    model_config = ConfigDict(extra="forbid")

    sensor: _Selector = []
    link: _Selector = []
    dam: _Selector = []
    kind: _Selector = []

    def merge_query(self, query: QueryParams) -> Self:
        """Return these parameters of a POST body, completed by those of the query string."""
        values: dict[str, object] = dict(query)
        for name, field in type(self).model_fields.items():
            if name in query and get_origin(field.annotation) is list:
                values[name] = query.getlist(name)
        for name, value in self.model_dump(exclude_unset=True).items():
            if value == []:  # It would otherwise equal an omitted selector, and select everything.
                raise InvalidInputError(f"{name} must be omitted or have a value, got []")
            values[name] = value
        try:
            return self.model_validate(values)
        except ValidationError as error:
            raise RequestValidationError(error.errors()) from error

    def build_selection(self) -> Selection:
        return Selection(
            tuple(self.sensor), tuple(self.link), tuple(self.dam), kinds=tuple(self.kind)
        )


class RangeParameters(SelectionParameters):
    """Selects sensors and a range of time."""

    start: _Text | None = Field(
        None, description="RFC 3339 or Unix time, inclusive. Default: the series start."
    )
    end: _Text | None = Field(
        None, description="RFC 3339 or Unix time, exclusive. Default: the series end."
    )


class LatestParameters(SelectionParameters):
    """Parameters of /latest."""

    partial: bool = Field(False, description="List unavailable links instead of failing.")


class GapParameters(RangeParameters, LatestParameters):
    """Parameters of /gaps."""


class ExportParameters(RangeParameters):
    """Parameters of the routes that can answer with CSV."""

    dialect: CsvDialect = CsvDialect.STANDARD
    timezone: str | None = Field(
        None, description="Of the times in an `excel` dialect, and of a calendar `step`."
    )

    def parse_timezone(self) -> ZoneInfo | None:
        return None if self.timezone is None else parse_zone(self.timezone)

    def is_timezone_unused(self, result_format: str) -> bool:
        """Return whether `timezone` is given, although `result_format` has its times in UTC."""
        is_spreadsheet = result_format == ResultFormat.CSV and self.dialect.is_for_spreadsheets
        return self.timezone is not None and not is_spreadsheet


class ReadingParameters(ExportParameters):
    """Parameters of /readings."""

    format: ResultFormat = ResultFormat.JSON
    compression: Literal["zstd"] | None = Field(None, description="Of the buffers of `arrow`.")
    step: _Text | None = Field(
        None, description="Seconds, a duration such as 5m, or day, week, month or year."
    )
    state: Annotated[list[State], _LIST_FIELD] = []
    column: _Columns = []
    address: int | None = Field(
        None, ge=0, description="Returns all that the device at this address has delivered."
    )
    branch: str | None = Field(None, description="With `address`: one of several devices there.")
    after_sensor: str | None = Field(None, description="The sensor of the last row received.")
    after_time: str | None = Field(None, description="The timestamp of the last row received.")
    snapshot: str | None = Field(None, description="That of the response which is continued.")

    def build_grid(self) -> Grid | None:
        """Return the intervals of `step`, or None for a row per reading."""
        if self.step is not None and (self.state or set(self.column) - {"time_error_seconds"}):
            raise InvalidInputError(
                "state and column must be omitted if step is given, except for time_error_seconds"
            )
        step = None if self.step is None else parse_step("step", self.step)
        if isinstance(step, str):
            return CalendarGrid(step, "UTC" if self.timezone is None else self.timezone)
        if self.is_timezone_unused(self.format):
            raise InvalidInputError(
                "timezone needs a calendar step or format 'csv' with an excel dialect, "
                f"got step {self.step}, format '{self.format}' and dialect '{self.dialect}'"
            )
        return None if step is None else FixedGrid(step)

    def parse_last_row(self) -> tuple[str, int] | None:
        """Return the sensor id and second of the row after which the result continues."""
        if self.after_sensor is None and self.after_time is None:
            return None
        if self.after_sensor is None or self.after_time is None:
            raise InvalidInputError("after_sensor and after_time must be given together")
        return self.after_sensor, parse_time("after_time", self.after_time)


class StreamParameters(SelectionParameters):
    """Parameters of /stream."""

    start: _Text | None = Field(
        None, description="RFC 3339 or 'latest'. Default: the series start."
    )
    cursor: str | None = Field(None, description="Resumes a stream, with its selection.")
    format: Literal["ndjson", "arrow"] = "ndjson"
    compression: Literal["zstd"] | None = Field(None, description="Of the buffers of `arrow`.")
    column: _Columns = []

    def build_cursor(self, restrict: Callable[[Selection], Selection]) -> Cursor:
        """`restrict` also applies to the selection of a cursor, which the client controls."""
        selection = self.build_selection()
        if self.cursor is None:
            start = LATEST if self.start == "latest" else parse_time_range(self.start, None)[0]
            return Cursor(restrict(selection), start)
        cursor = decode_cursor(self.cursor)
        cursor = replace(cursor, selection=restrict(cursor.selection))
        if selection != Selection() and restrict(selection) != cursor.selection:
            raise InvalidInputError("the selectors must be omitted or equal the cursor's")
        return cursor
