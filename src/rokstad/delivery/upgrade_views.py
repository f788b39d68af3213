"""The progress of a rolling upgrade in /cluster, from the programs that the nodes report."""

from collections.abc import Iterator, Mapping

from rokstad.configuration.model import Configuration
from rokstad.configuration.versions import Program, get_program, negotiate_version
from rokstad.delivery.views import ClusterView, ProcessView, UpgradeView


def add_upgrade(
    view: ClusterView,
    configuration: Configuration,
    nodes: Mapping[str, Program],
    peers: set[tuple[str, Program]],
) -> None:
    """`peers` has the kind and program of the gateways and edges. `view` must have its edges."""
    programs = [("node", name, program) for name, program in sorted(nodes.items())]
    programs += sorted(((kind, each.host, each) for kind, each in peers), key=lambda e: e[:2])
    current = configuration.cluster_version
    target = max([current, *(program.max_version for program in nodes.values())])
    processes = [
        ProcessView(kind, name, program.release, program.max_version)
        for kind, name, program in programs
    ]
    view.upgrade = UpgradeView(current, target, processes, list(_list_unreachable(view, nodes)))
    view.problems += [
        f"The {kind} on {name} is refused: it runs {program.describe_range()}, and the cluster is "
        f"at version {current}."
        for kind, name, program in programs
        if kind != "node" and not negotiate_version((get_program(), current), (program, 0))
    ]


def _list_unreachable(view: ClusterView, nodes: Mapping[str, Program]) -> Iterator[str]:
    yield from (node.name for node in view.nodes if node.name not in nodes)
    for link in view.links:
        if link.sensor_count and link.state in ("unavailable", "gateway_offline"):
            yield f"the gateway of {link.link}"
    for edge in view.edges:
        if edge.state == "unreachable":
            yield f"the edge collector {edge.name}"
