"""What the owners have stored of installations, for the commands that change the register."""

import asyncio
from collections.abc import Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from rokstad.context.node_context import NodeContext
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import group_addresses
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.owned import ServedLink, ServedLinks
from rokstad.delivery.source import LinkSource
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.protocol.inventory import SensorInfo, is_radio_link
from rokstad.protocol.seconds import MIN_SECOND
from rokstad.series.branch_inclusions import find_downtime_ends
from rokstad.series.corrections import InstallationReport, report_installation


class LinkInstallations(msgspec.Struct, array_like=True):
    """`second` is the extrapolated link time, or None if the owner has had no tick."""

    second: int | None
    idle_seconds: float
    has_read_quorum: bool
    # The link's edge collector has uploaded all that it collected before this second.
    drained_second: int
    reports: dict[int, InstallationReport]


_INSTALLATIONS = Call("inventory/2/reports", GatherRequest, dict[str, LinkInstallations])
# Its answer omits the installations without excluded readings.
_EXCLUSIONS = Call("inventory/2/exclusions", GatherRequest, dict[str, LinkInstallations])


def register_report_handler(context: NodeContext, served_links: ServedLinks) -> None:
    """Answer `gather_installations` for the links that this node owns."""

    async def answer_request(
        request: GatherRequest, *, is_excluded_only: bool = False
    ) -> dict[str, LinkInstallations]:
        return {
            link: LinkInstallations(
                None if served.owned.second is None else served.estimate_second(),
                served.sample_idle_seconds(),
                served.has_read_quorum,
                served_links.get_drained_second(link),
                _report_installations(served.source, addresses, is_excluded_only=is_excluded_only),
            )
            for link, addresses in request.addresses.items()
            if (served := served_links.links.get(link))
            and max(addresses) < len(sensors := served.source.sensors)
            and request.checksums[link] == calls.compute_inventory_checksum(sensors, addresses)
        }

    async def answer_command(request: GatherRequest) -> dict[str, LinkInstallations]:
        answers = await answer_request(request)
        for link, answer in answers.items():
            for address, report in answer.reports.items():
                if report.sources:
                    arguments = report.sources, context.store, link, answer.second or MIN_SECOND
                    sources = await asyncio.to_thread(find_downtime_ends, *arguments)
                    answer.reports[address] = replace(report, sources=sources)
            if not is_radio_link(link):
                await _add_entry_ends(served_links.get_link(link), answer.reports)
        return answers

    _INSTALLATIONS.register_handler(context.transport, answer_command)
    _EXCLUSIONS.register_handler(context.transport, partial(answer_request, is_excluded_only=True))


async def gather_installations(
    context: NodeContext, sensors: Sequence[SensorInfo]
) -> dict[str, LinkInstallations]:
    """Return the answer of each link of `sensors`, with or without a read quorum."""
    request = GatherRequest(group_addresses(sensors))
    return await calls.gather_from_owners(context, _INSTALLATIONS, request)


async def fetch_complete_reports(
    context: NodeContext, sensors: Sequence[SensorInfo], *, is_excluded_only: bool = False
) -> list[InstallationReport]:
    """Return the report of each of `sensors`, or raise UnavailableError if one may lack records.

    With `is_excluded_only`, those without excluded readings are omitted.
    """
    call = _EXCLUSIONS if is_excluded_only else _INSTALLATIONS
    links = await calls.gather_from_owners(context, call, GatherRequest(group_addresses(sensors)))
    for link, answer in links.items():
        if not answer.has_read_quorum:
            raise UnavailableError(f"link {link!r} has no recovered majority of replicas")
    return [report for each in sensors if (report := links[each.link].reports.get(each.address))]


async def _add_entry_ends(served: ServedLink, reports: dict[int, InstallationReport]) -> None:
    """An installation must not end before its entries, which would take them out of the series."""
    for address, report in reports.items():
        start, end = served.source.get_series(address).get_entry_range()
        for second, _ in (
            await served.entries.read_latest([report.sensor.sensor_id], end)
        ).values():
            if second >= start:
                reports[address] = replace(report, stored_end=second + 1)


def _report_installations(
    source: LinkSource, addresses: Sequence[int], *, is_excluded_only: bool
) -> dict[int, InstallationReport]:
    reports = {}
    for address, series in zip(addresses, map(source.get_series, addresses), strict=True):
        if not is_excluded_only or series.list_excluded() or source.view.list_branch_ids(address):
            reports[address] = report_installation(series)
    return {k: v for k, v in reports.items() if v.has_excluded_readings or not is_excluded_only}
