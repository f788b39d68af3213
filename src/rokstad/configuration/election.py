"""Which replica owns each link. Epochs make any choice safe; this one is balanced and stable."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from rokstad.configuration.model import Configuration
from rokstad.configuration.placement import LinkGroup, weigh_link

# A change of owner costs a model reload, so only nodes this far above the mean give up links.
_LOAD_TOLERANCE = 1.15
# A node that has kept fewer links counts as this much slower: a fault may have taken the others.
_MAX_WEIGHT = 4


def elect_owners(
    configuration: Configuration,
    groups: Sequence[LinkGroup],
    owners: Mapping[str, str],
    live_nodes: Collection[str],
    limited_nodes: Collection[str] = (),
    recovering_nodes: Collection[str] = (),
) -> dict[str, str]:
    """Keep each valid owner, and give each other link to its least loaded replica that stays.

    `limited_nodes` have given up links, so they get others only in proportion to what they kept.
    `recovering_nodes` get only the links that have no other live replica.
    """
    elected = {
        link: owners[link]
        for link, replicas in configuration.placements.items()
        if owners.get(link) in live_nodes and owners[link] in replicas.owner_candidates
    }
    loads = _count_sensors(configuration, elected)
    mean_load = loads.total() / max(len(live_nodes), 1)
    weights = {node: mean_load / max(loads[node], 1) for node in limited_nodes}

    def weigh_load(node: str) -> float:
        return (loads[node] + 1) * min(max(weights.get(node, 1), 1), _MAX_WEIGHT)

    for group in groups:
        for link in (link for link in group.links if link not in elected):
            group_owners = set(map(elected.get, group.links))
            target = configuration.placement_targets.get(link, ())
            candidates = [
                (
                    node not in target,
                    node in recovering_nodes,
                    node not in group_owners,
                    weigh_load(node),
                    node,
                )
                for node in configuration.placements[link].owner_candidates
                if node in live_nodes
            ]
            if candidates:
                elected[link] = min(candidates)[-1]
                loads[elected[link]] += weigh_link(configuration.links, link)
    return elected


def rebalance_owners(
    configuration: Configuration,
    groups: Sequence[LinkGroup],
    owners: Mapping[str, str],
    stable_nodes: Collection[str],
) -> dict[str, str]:
    """Move at most one group from an overloaded node to each of `stable_nodes`.

    Each move lowers the sum of the squared loads, so repeated calls converge.
    """
    balanced, recipients = dict(owners), set(stable_nodes)
    loads = _count_sensors(configuration, owners)
    limit = _LOAD_TOLERANCE * loads.total() / max(1, len(recipients.union(loads)))
    for group in groups:
        owner = owners.get(group.links[0])
        if owner is None or loads[owner] <= limit:
            continue
        links = [link for link in group.links if owners.get(link) == owner]
        sensor_count = sum(weigh_link(configuration.links, link) for link in links)
        candidates = recipients.intersection(
            *(configuration.placements[link].owner_candidates for link in links)
        )
        if not candidates or any(link in configuration.placement_targets for link in links):
            continue
        load, recipient = min((loads[node], node) for node in candidates)
        if (load + sensor_count) * _LOAD_TOLERANCE < loads[owner]:
            balanced.update(dict.fromkeys(links, recipient))
            loads.update({owner: -sensor_count, recipient: sensor_count})
            recipients.remove(recipient)
    return balanced


def _count_sensors(configuration: Configuration, owners: Mapping[str, str]) -> Counter[str]:
    loads: Counter[str] = Counter()
    for link, owner in owners.items():
        loads[owner] += weigh_link(configuration.links, link)
    return loads
