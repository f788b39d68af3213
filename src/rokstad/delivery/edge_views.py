"""The edge collectors of /cluster, from the reports that their links' owners have."""

from collections.abc import Iterator, Mapping
from datetime import UTC, datetime

from rokstad.configuration.edges import EdgeInfo, read_edges
from rokstad.configuration.model import Configuration
from rokstad.delivery.times import convert_to_datetime
from rokstad.delivery.views import ClusterView, EdgeState, EdgeView
from rokstad.net.identities import EXPIRY_WARNING
from rokstad.ownership.edge_messages import FILLING_SHARE, SpoolStatus


def add_edges(
    view: ClusterView, configuration: Configuration, statuses: Mapping[str, SpoolStatus]
) -> None:
    """Add the edges of the links of `view`, and their problems. `statuses` are by link."""
    visible_links = {link.link for link in view.links}
    for name, edge in sorted(read_edges(configuration).edges.items()):
        if links := [link for link in edge.links if link in visible_links]:
            reported = [statuses[link] for link in links if link in statuses]
            view.edges.append(_create_view(name, edge, links, reported))
            for problem in _list_problems(view.edges[-1], reported):
                view.problems.append(f"The edge collector {name} {problem}.")


def _create_view(
    name: str, edge: EdgeInfo, links: list[str], statuses: list[SpoolStatus]
) -> EdgeView:
    if edge.is_suspended:
        return EdgeView(name, links, "suspended")
    if not statuses:
        return EdgeView(name, links, "abandoned" if edge.is_abandoned else "unreachable")
    state: EdgeState = "collecting" if any(each.is_collecting for each in statuses) else "standby"
    catch_up_seconds: int | None = 0
    if backlogs := [each for each in statuses if each.backlog_start is not None]:
        state, catch_up_seconds = "uploading", backlogs[0].catch_up_seconds
    return EdgeView(
        name,
        links,
        state,
        spool_bytes=sum(each.byte_count for each in statuses),
        spool_readings=sum(each.reading_count for each in statuses),
        used_share=max(each.used_share for each in statuses),
        catch_up_seconds=catch_up_seconds,
    )


def _list_problems(view: EdgeView, statuses: list[SpoolStatus]) -> Iterator[str]:
    if view.state == "suspended":
        yield (
            "is suspended, since the cluster was restored or recovered; run `rokstad cluster "
            "reinstate-edge`, or if it had been revoked, `revoke-edge`"
        )
    if view.state == "unreachable":
        yield "does not report; it may be collecting, or be down"
    if not all(each.has_current_key for each in statuses):
        yield "has an old key; run `rokstad provision --edge` again"
    if expiry_second := min(filter(None, (each.expiry_second for each in statuses)), default=None):
        expiry_time = convert_to_datetime(expiry_second)
        if expiry_time - datetime.now(UTC) < EXPIRY_WARNING:
            yield (
                f"has a certificate that expires on {expiry_time:%Y-%m-%d}; "
                "run `rokstad provision --edge` again"
            )
    if count := sum(each.unplaced_count for each in statuses):
        yield (
            f"keeps {count:,} readings of devices that the register lacks; after a restore, "
            "repeat the changes of the register"
        )
    if (view.used_share or 0) >= FILLING_SHARE:
        yield f"has filled {view.used_share:.0%} of its spool"
