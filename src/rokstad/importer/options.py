"""Options of an import. Each field is the command-line option of that name."""

from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import DEFAULT_ENCODING
from rokstad.formats.number_text import DecimalSeparator
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES

# The shortest --interval: one microsecond.
MIN_INTERVAL_SECONDS = 1e-6
# The longest --interval: one leap year.
MAX_INTERVAL_SECONDS = 366 * 86_400


class ConflictPolicy(StrEnum):
    """The treatment of different values for one sensor and time."""

    ERROR = "error"
    FIRST = "first"
    LAST = "last"


class SpellingPolicy(StrEnum):
    """The treatment of sensor ids that differ only in case, spaces or punctuation."""

    ERROR = "error"
    JOIN = "join"
    SEPARATE = "separate"


@dataclass(frozen=True)
class ImportOptions:
    """None means that the value is inferred from the files, or that there is no bound."""

    encoding: str = DEFAULT_ENCODING
    time_column: str | None = None
    sensor_columns: tuple[str, ...] = ()
    value_column: str | None = None
    include: tuple[str, ...] = ()
    exclude: tuple[str, ...] = ()
    date_format: str | None = None
    timezone: str | None = None
    decimal: DecimalSeparator | None = None
    missing: tuple[str, ...] = ()
    keep_sentinels: bool = False
    skip_invalid_rows: bool = False
    pad_short_rows: bool = False
    on_conflict: ConflictPolicy = ConflictPolicy.ERROR
    similar_ids: SpellingPolicy = SpellingPolicy.ERROR
    interval: float | None = None
    keep_interval: bool = False
    start: str | None = None
    end: str | None = None
    sensors: Path | None = None
    link_size: int = 300
    # Not an option: a scenario begins in 1970 or later, and a load in 1900.
    first_year: int = 1970

    def __post_init__(self) -> None:
        try:
            "a".encode(self.encoding)
        except (LookupError, ValueError) as error:
            raise InvalidInputError(f"--encoding: unknown encoding {self.encoding!r}") from error
        if "%z" in (self.date_format or "").lower():
            raise InvalidInputError(
                f"--date-format must have no zone, got {self.date_format!r}; give only the date's "
                "format, or pass --timezone"
            )
        if self.interval is not None and not (
            MIN_INTERVAL_SECONDS <= self.interval <= MAX_INTERVAL_SECONDS
        ):
            raise InvalidInputError(
                f"--interval must be in [{MIN_INTERVAL_SECONDS}, {MAX_INTERVAL_SECONDS}] seconds, "
                f"got {self.interval}"
            )
        if not 1 <= self.link_size <= MAX_LINK_ADDRESSES:
            raise InvalidInputError(
                f"--link-size must be in [1, {MAX_LINK_ADDRESSES}], got {self.link_size}"
            )
