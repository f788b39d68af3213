"""Detection of the events of an ended outage that a channel gets during the link's next one."""

from collections import Counter
from collections.abc import Mapping

from rokstad.notifications.outage_file import Outage


class LateEventDetector:
    """Follows the outages of `link` other than `alarm_id`, each of which has its own log."""

    def __init__(self, alarm_id: str, link: str) -> None:
        self._alarm_id, self._link = alarm_id, link
        # The unconfirmed events by node, alarm id and channel, including a future `cleared`.
        self._owed_counts: Counter[tuple[str, str, str]] = Counter()

    def find_channels(self, outages: Mapping[str, Mapping[str, Outage]]) -> set[str]:
        """Return the channels that have confirmed an event of an ended outage since the last call.

        `outages` is keyed by node and alarm id. One that is absent now has sent all its events.
        """
        previous, self._owed_counts, active_keys = self._owed_counts, Counter(), set()
        for node, by_id in outages.items():
            for alarm_id, outage in by_id.items():
                if outage.link != self._link or alarm_id == self._alarm_id:
                    continue
                state = outage.decode_state()
                log, is_active = state.log, bool(state.table.active_conditions)
                for name, cursor in log.cursors.items():
                    count = log.next_sequence - cursor + log.count_refused_events(name)
                    self._owed_counts[key := (node, alarm_id, name)] = count + is_active
                    if is_active:
                        active_keys.add(key)
        return {name for _, _, name in (previous - self._owed_counts).keys() - active_keys}
