"""The limits of a token to dams.

A route is closed to a limited token unless it declares how it filters: by a parameter of type
`CallerScope`, or by `dependencies=[NO_DAM_DATA]`.
"""

from collections.abc import Iterable, Sequence
from typing import Annotated

from fastapi import Depends, HTTPException, Request, status
from msgspec.structs import replace

from rokstad.alarms.rules import Rule, Scope, find_matched_scopes
from rokstad.configuration.model import Token
from rokstad.delivery.selection import Catalog, Selection, group_addresses
from rokstad.delivery.times import MAX_SECOND
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.register import get_installed_range
from rokstad.web.auth.authentication import PUBLIC_PATHS


class OutOfScopeError(InvalidInputError):
    """A request concerns another dam. It has status 403, and does not reveal what exists."""

    def __init__(self, subject: str, detail: str = "") -> None:
        message = f"{subject} is not within the dams to which the token is limited"
        super().__init__(f"{message}: {detail}" if detail else message)


class DamScope:
    """What a token may read and change. Empty `dams` allow everything."""

    def __init__(self, dams: tuple[str, ...], catalog: Catalog) -> None:
        self.dams = dams
        self._catalog = catalog

    def includes_dam(self, dam: str | None) -> bool:
        return not self.dams or dam in self.dams

    def list_links(self) -> set[str]:
        """Return the links that have a sensor in the scope."""
        if not self.dams:
            return set(self._catalog.links)
        return set(group_addresses(self._find_installations(Selection(dams=self.dams))))

    def restrict_selection(self, selection: Selection) -> Selection:
        """Return a selection that can match no other dam, also after the inventory has changed."""
        if not self.dams:
            return selection
        if dams := set(selection.dams).difference(self.dams):
            raise OutOfScopeError(f"dam {min(dams)[:80]!r}")
        if selection.links and (links := set(selection.links) - self.list_links()):
            raise OutOfScopeError(f"link {min(links)[:80]!r}")
        for sensor_id in selection.sensors:
            if self._find_dams(sensor_id).isdisjoint(self.dams):
                raise OutOfScopeError(f"sensor {sensor_id[:80]!r}")
        for kind in set(selection.kinds):
            if not self._find_installations(Selection(dams=self.dams, kinds=(kind,))):
                raise OutOfScopeError(f"kind {kind[:80]!r}")
        return replace(selection, dams=selection.dams or self.dams)

    def filter_rules(self, rules: Sequence[Rule]) -> Sequence[Rule]:
        """Return those of the current `rules` that apply to a sensor in the scope."""
        if not self.dams:
            return rules
        visible = self.filter_selectors({(rule.scope, MAX_SECOND) for rule in rules})
        return [rule for rule in rules if (rule.scope, MAX_SECOND) in visible]

    def restrict_rule(self, rule: Rule) -> Rule:
        """Return a rule that can match no other dam, also after its sensor's id has moved there."""
        if not self.dams or rule.dam is not None or not self.includes_sensor(rule.sensor or ""):
            return rule
        return replace(rule, dam=self._find_installations(Selection((rule.sensor or "",)))[-1].dam)

    def filter_selectors(self, pairs: set[tuple[Scope, int]]) -> set[tuple[Scope, int]]:
        """Return the `pairs` of selectors and Unix second that then matched a sensor in the scope.

        The second matters because the id of a retired sensor can be reused on another dam.
        """
        sensors = self._find_installations(Selection(dams=self.dams))
        matched = find_matched_scopes([selectors for selectors, _ in pairs], sensors)
        return {pair for pair in pairs if pair[0] in matched and self._had_sensor(*pair)}

    def includes_sensor(self, sensor_id: str) -> bool:
        """Return whether all installations of a sensor are in the scope, so that it may change."""
        return not self.dams or set() < self._find_dams(sensor_id) <= set(self.dams)

    def is_registered(self, sensor_id: str) -> bool:
        """Return whether any dam has the sensor."""
        return bool(self._find_dams(sensor_id))

    def require_sensors(self, sensor_ids: Iterable[str]) -> None:
        for sensor_id in sensor_ids:
            if not self.includes_sensor(sensor_id):
                raise OutOfScopeError(f"sensor {sensor_id[:80]!r}")

    def require_current_sensors(self, sensor_ids: Iterable[str]) -> None:
        """Like `require_sensors`, for a change that concerns only the newest installations."""
        for sensor_id in sensor_ids if self.dams else ():
            chain = self._find_installations(Selection((sensor_id,)))
            if not (chain and self.includes_dam(chain[-1].dam)):
                raise OutOfScopeError(f"sensor {sensor_id[:80]!r}")

    def _had_sensor(self, selectors: Scope, second: int) -> bool:
        sensor_id, _, _, dam = selectors
        if sensor_id is None or dam is not None:
            return True
        first, *later = self._find_installations(Selection((sensor_id,)))
        begun = [first, *(each for each in later if get_installed_range(each)[0] <= second)]
        return self.includes_dam(begun[-1].dam)

    def _find_dams(self, sensor_id: str) -> set[str]:
        return {sensor.dam for sensor in self._find_installations(Selection((sensor_id,)))}

    def _find_installations(self, selection: Selection) -> Sequence[SensorInfo]:
        try:
            return self._catalog.select_installations(selection)
        except InvalidInputError:
            return ()


async def _create_scope(request: Request) -> DamScope:
    return DamScope(request.state.token.dams, await request.app.state.get_catalog())


async def _declare_no_dam_data() -> None:
    """Mark a route that neither returns nor changes anything that belongs to a dam."""


CallerScope = Annotated[DamScope, Depends(_create_scope)]
NO_DAM_DATA = Depends(_declare_no_dam_data)


async def refuse_undeclared_route(request: Request) -> None:
    """A dependency of the whole application, which runs before those of a route."""
    if request.scope["path"] in (*PUBLIC_PATHS, request.app.openapi_url):
        return
    token: Token = request.state.token
    declared = {each.call for each in request.scope["route"].dependant.dependencies}
    if token.dams and declared.isdisjoint((_create_scope, _declare_no_dam_data)):
        raise HTTPException(
            status.HTTP_403_FORBIDDEN,
            f"the request concerns all dams, and token {token.name!r} is limited to some",
        )
