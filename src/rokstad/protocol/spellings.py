"""Names of dams, links and kinds that differ only in their spelling."""

import unicodedata
from collections.abc import Collection

from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo


def normalize_spelling(name: str) -> str:
    """Return `name` without its letter case, spaces, final period and Unicode variants."""
    return "".join(unicodedata.normalize("NFKC", name).casefold().split()).rstrip(".")


def validate_spellings(sensors: Collection[SensorInfo], existing: Collection[SensorInfo]) -> None:
    """Raise `InvalidInputError` if `sensors` add another spelling of a name in `existing`.

    Rules, channels and tokens select by exact names, so they would omit such a sensor. New dams
    are also compared with each other. New kinds are not: an import names them by units, such as
    "mS" and "ms".
    """
    for field in ("dam", "link", "kind"):
        known_names = {getattr(sensor, field) for sensor in existing}
        spellings = {normalize_spelling(name): name for name in sorted(known_names)}
        for sensor in sensors:
            name = getattr(sensor, field)
            key = normalize_spelling(name)
            other = spellings.setdefault(key, name) if field == "dam" else spellings.get(key, name)
            if name not in known_names and other != name:
                raise InvalidInputError(
                    f"{field} {name!r} of sensor {sensor.sensor_id!r} differs from the "
                    f"{field} {other!r} only in its spelling; write {other!r} or a distinct name"
                )
