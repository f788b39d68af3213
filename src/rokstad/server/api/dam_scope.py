"""The limits of a token to dams.

A route is closed to a limited token unless it declares how it filters: by a parameter of type
`CallerScope`, or by `dependencies=[NO_DAM_DATA]`.
"""

from collections.abc import Iterable
from typing import Annotated

from fastapi import Depends, HTTPException, Request, status
from msgspec.structs import replace

from rokstad.configuration.model import Token
from rokstad.delivery.selection import Catalog, Selection, group_addresses
from rokstad.errors import InvalidInputError
from rokstad.server.api.authentication import PUBLIC_PATHS


class OutOfScopeError(InvalidInputError):
    """A request concerns another dam. It has status 403, and does not reveal what exists."""

    def __init__(self, subject: str) -> None:
        super().__init__(f"{subject} is not within the dams to which the token is limited")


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
        return set(group_addresses(self._catalog.select_installations(Selection(dams=self.dams))))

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
        return replace(selection, dams=selection.dams or self.dams)

    def includes_sensor(self, sensor_id: str) -> bool:
        """Return whether all installations of a sensor are in the scope, so that it may change."""
        return not self.dams or set() < self._find_dams(sensor_id) <= set(self.dams)

    def require_sensors(self, sensor_ids: Iterable[str]) -> None:
        for sensor_id in sensor_ids:
            if not self.includes_sensor(sensor_id):
                raise OutOfScopeError(f"sensor {sensor_id[:80]!r}")

    def _find_dams(self, sensor_id: str) -> set[str]:
        selection = Selection((sensor_id,))
        try:
            return {sensor.dam for sensor in self._catalog.select_installations(selection)}
        except InvalidInputError:
            return set()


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
