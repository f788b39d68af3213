"""The shelves that a moved series has on its former link, as its new link follows them.

The former link's alarm stays listed while it is shelved, so a copy needs no alarm of its own. It
waits for the condition's next alarm, and ends with the original.
"""

import msgspec

from rokstad.alarms.model import Condition, Shelf, Trigger
from rokstad.alarms.rules import SEVERITY_RANKS, Severity


class ConditionShelf(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A shelf, and the severity of its alarm."""

    shelf: Shelf
    severity: Severity

    def applies_to(self, trigger: Trigger, *, now: float) -> bool:
        """Return whether it suppresses an alarm of `trigger` at wall-clock time `now`."""
        is_escalation = SEVERITY_RANKS[trigger.severity] > SEVERITY_RANKS[self.severity]
        return now < self.shelf.expiry_time and not is_escalation


class SeriesShelves(msgspec.Struct, array_like=True):
    """The shelves of a series. Once `is_final`, they can change or end, but none is added."""

    by_condition: dict[Condition, ConditionShelf] = {}
    is_final: bool = False
    # On the new link: the conditions whose shelf no alarm has taken yet.
    pending_conditions: list[Condition] = []

    @property
    def can_change(self) -> bool:
        """Whether the former link can still report a change."""
        return bool(self.by_condition) or not self.is_final
