"""The source of the `duplicate_device` alarm."""

from weakref import WeakKeyDictionary

from rokstad.alarms.conditions import AlarmCondition
from rokstad.context.node_context import NodeContext
from rokstad.ownership.events import OwnedLink
from rokstad.ownership.remote_collector import RemoteCollector

# A new collector has this many times `max_age` to find a duplicate again before its alarm clears.
_DETECTION_FACTOR = 8
# The alarm's message.
_MESSAGE = (
    "a new, restored or copied flash uses this sensor's file. Its readings are stored, but no "
    "limit is evaluated on them; stop it, or run `rokstad instrument excluded` and "
    "`include --branch`"
)


class DuplicateDevices:
    """Reports the addresses at which a link's collector hears two devices."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._start_seconds: WeakKeyDictionary[RemoteCollector, int] = WeakKeyDictionary()

    def get_conditions(self, owned: OwnedLink) -> list[AlarmCondition] | None:
        """Return the duplicates, or None while a new collector may not have heard them yet."""
        if owned.collector is None or owned.second is None:
            return None
        start_second = self._start_seconds.setdefault(owned.collector, owned.second)
        addresses = owned.collector.list_duplicate_addresses()
        detection_seconds = _DETECTION_FACTOR * self._context.configuration.max_age
        if not addresses and owned.second < start_second + detection_seconds:
            return None
        return [AlarmCondition(address, owned.second, _MESSAGE) for address in addresses]
