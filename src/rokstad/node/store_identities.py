"""What a store needs from higher layers to tell the installations of its addresses."""

from contextlib import suppress

from rokstad.alarms.chunks import decode_entries
from rokstad.alarms.model import LINK_ADDRESS, AlarmEvent
from rokstad.context.settings import NodeSettings
from rokstad.node.control.configuration_store import READ_ERRORS, NodeConfigurationStore
from rokstad.protocol.records import LogChunk
from rokstad.storage.errors import DiskFullError
from rokstad.storage.identities import build_identity_map
from rokstad.storage.readdressing import identify_addresses
from rokstad.storage.store import Store


def find_highest_address(chunk: LogChunk) -> int:
    """Return the highest address of an alarm in `chunk`."""
    events = (entry for entry in decode_entries(chunk) if isinstance(entry, AlarmEvent))
    return max((event.alarm.address for event in events), default=LINK_ADDRESS)


def save_missing_identities(store: Store, settings: NodeSettings) -> None:
    """Identify addresses by the configuration on the same disk, before the node adopts another.

    If that fails, each link's next write saves the identities of the node's configuration.
    """
    if store.identities.links.keys() >= set(store.get_links()):
        return
    with suppress(DiskFullError, *READ_ERRORS):
        files = NodeConfigurationStore(settings)
        inventory = files.attach_inventory(files.read_configuration()).links
        identify_addresses(store, build_identity_map(inventory))
