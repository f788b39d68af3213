"""The source of the `collector_failure` alarm."""

import time

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.ownership.collector_failures import CollectorFailures
from rokstad.ownership.events import OwnedLink


def find_collector_failures(failures: CollectorFailures, owned: OwnedLink) -> list[AlarmCondition]:
    if (message := failures.get_message(owned.link)) is None:
        return []
    second = int(time.time()) if owned.second is None else owned.second
    return [
        AlarmCondition(LINK_ADDRESS, second, f"{message} and was restarted; see the node's log")
    ]
