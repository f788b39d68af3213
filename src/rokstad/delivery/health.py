"""The problems of a cluster's nodes, as /cluster and `rokstad status` report them."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

import msgspec

from rokstad.configuration.model import Configuration
from rokstad.configuration.revocations import describe_revocation
from rokstad.configuration.versions import Program
from rokstad.configuration.zones import (
    describe_layout_risks,
    describe_lost_zones,
    describe_placement_risks,
)
from rokstad.context.components import Component
from rokstad.delivery.edge_views import add_edges
from rokstad.delivery.upgrade_views import add_upgrade
from rokstad.delivery.views import ClusterView
from rokstad.ownership.edge_messages import SpoolStatus

# Those whose problems concern every dam on a node, and name no link, channel or feed.
_MACHINE_COMPONENTS: set[Component] = {
    "disk_space",
    "disk_writes",
    "disk_integrity",
    "archive",
    "configuration",
    "etcd_member",
    "etcd_lease",
    "certificates",
}


class NodeHealth(msgspec.Struct, frozen=True):
    """A node's own assessment. Each problem is a sentence whose subject is omitted."""

    program: Program
    # The major and minor version of the program that the node runs, or would run as a member.
    etcd_version: str
    problems: dict[Component, str] = {}
    # Whether the node has yet to recover its configuration, or to vote as a member of etcd.
    is_joining: bool = False
    # By owned link, the recent report of its edge collector.
    spools: dict[str, SpoolStatus] = {}
    # The kind and program of the gateways and edges that are connected to it.
    peers: set[tuple[str, Program]] = set()


def add_health(
    view: ClusterView,
    configuration: Configuration,
    reports: Mapping[str, NodeHealth],
    version_mismatches: Mapping[str, str],
    *,
    is_limited: bool = False,
) -> None:
    """Complete `view` with the `reports` of the nodes that answered.

    `version_mismatches` are those of `Transport`.
    `is_limited` omits the problems that a token which is limited to some dams must not see.
    """
    for node in view.nodes:
        if report := reports.get(node.name):
            node.version, node.etcd_version = report.program.release, report.etcd_version
            for component, text in report.problems.items():
                if not is_limited or component in _MACHINE_COMPONENTS:
                    node.failing_components.append(component)
                    view.problems.append(f"{node.name} {text}.")
        if not (report and node.is_reachable):
            reason = version_mismatches.get(node.name, "does not respond")
            view.problems.append(f"{node.name} {reason}.")
        if node.is_reachable and (report is None or report.is_joining):
            # A failover needs a quorum of etcd too, so recovered replicas are not sufficient.
            node.is_joining, node.recovering_links = True, list(node.replica_links)
    writable = {name for name, report in reports.items() if "disk_writes" not in report.problems}
    if blocked_count := sum(
        link.is_available and not configuration.placements[link.link].is_quorum(writable)
        for link in view.links
    ):
        view.is_healthy = False
        view.problems.append(
            f"{blocked_count} link(s) have no majority of replicas that can write."
        )
    spools = {link: each for report in reports.values() for link, each in report.spools.items()}
    add_edges(view, configuration, spools)
    programs = {name: report.program for name, report in reports.items()}
    if not is_limited:
        add_upgrade(view, configuration, programs, {p for e in reports.values() for p in e.peers})
    reachable = [node.name for node in view.nodes if node.is_reachable]
    view.problems += [
        *describe_lost_zones(configuration, reachable),
        *describe_layout_risks(configuration),
        *(() if is_limited else describe_placement_risks(configuration)),
        *_compare_versions("Rokstad", {name: each.release for name, each in programs.items()}),
        *_compare_versions("etcd", {name: each.etcd_version for name, each in reports.items()}),
        *(
            describe_revocation(each.credential_type, each.name, each.unconfirmed_nodes)
            for each in configuration.incomplete_revocations
            if not is_limited
        ),
    ]


def _compare_versions(program: str, versions: Mapping[str, str]) -> Iterator[str]:
    groups = defaultdict(list)
    for name, version in sorted(versions.items()):
        groups[version].append(name)
    if len(groups) > 1:
        listing = "; ".join(f"{version} on {', '.join(names)}" for version, names in groups.items())
        yield f"The nodes have different versions of {program}: {listing}."
