"""Reads the samples of a version 1 flash file, which is an SQLite database."""

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.sensor.flash import Bounds, Flash

# The first bytes of an SQLite database.
SQLITE_MAGIC = b"SQLite format 3\0"

# The `application_id` and `user_version` of a version 1 file.
_SIGNATURE = (int.from_bytes(b"RKfl"), 1)
# The cells of a version 1 ring that held no valid second.
_SPARE_CELLS = 256


class _State(msgspec.Struct, frozen=True):
    installation: str
    cell_count: Annotated[int, msgspec.Meta(gt=_SPARE_CELLS)]
    bounds: Bounds | None = None


def copy_version_1_samples(path: Path, installation: str, flash: Flash) -> None:
    """Append the series in `path` to the empty `flash`. Version 1 link settings are obsolete."""
    try:
        with closing(sqlite3.connect(path.absolute(), timeout=0)) as connection:
            query = "SELECT * FROM pragma_application_id, pragma_user_version"
            if connection.execute(query).fetchone() != _SIGNATURE:
                raise InvalidInputError(f"{path}: not a flash file, but another SQLite database")
            (encoded_state,) = connection.execute("SELECT json FROM state").fetchone()
            state = msgspec.json.decode(encoded_state, type=_State)
            cells = dict(connection.execute("SELECT cell_index, symbol FROM cells"))
    except (sqlite3.Error, msgspec.DecodeError) as error:
        raise RokstadError(f"{path}: cannot migrate the flash file: {error}") from error
    if state.installation != installation:
        raise InvalidInputError(
            f"{path}: the flash belongs to {state.installation}, not to {installation}"
        )
    if state.bounds is None:
        return
    first_second, next_second = state.bounds
    count = next_second - first_second
    overwritten_count = max(0, count - state.cell_count + _SPARE_CELLS)
    symbols = [
        cells.get(index % state.cell_count, OVERWRITTEN)
        for index in range(overwritten_count, count)
    ]
    flash.import_series(first_second, first_second + overwritten_count, np.array(symbols, np.int64))
