from collections import Counter

from rokstad.configuration.election import elect_owners, rebalance_owners
from rokstad.configuration.node_changes import add_nodes
from rokstad.configuration.placement import LinkGroup, group_links
from tests.support.configurations import build_configuration, build_nodes, converge_placement

CONFIGURATION = build_configuration(10)
GROUPS = group_links(CONFIGURATION.links)
NODES = CONFIGURATION.voters


def compute_imbalance(owners: dict[str, str]) -> float:
    loads = Counter(owners[link] for link, sensors in CONFIGURATION.links.items() for _ in sensors)
    return max(loads.values()) * len(NODES) / loads.total()


def test_owners_are_balanced_replicas():
    owners = elect_owners(CONFIGURATION, GROUPS, {}, NODES)
    assert all(owners[link] in rs.members for link, rs in CONFIGURATION.placements.items())
    assert compute_imbalance(owners) < 1.05
    assert rebalance_owners(CONFIGURATION, GROUPS, owners, NODES) == owners


def test_failover_moves_only_the_dead_nodes_links():
    before = elect_owners(CONFIGURATION, GROUPS, {}, NODES)
    after = elect_owners(CONFIGURATION, GROUPS, before, NODES - {"node-03"})
    assert {before[link] for link in before if before[link] != after[link]} == {"node-03"}
    assert "node-03" not in after.values()


def test_node_that_has_shed_links_gets_few_of_a_dead_nodes():
    owners = elect_owners(CONFIGURATION, GROUPS, {}, NODES)
    kept = [link for link in owners if owners[link] == "node-00"][:2]
    owners = {link: node for link, node in owners.items() if node != "node-00" or link in kept}
    owners = elect_owners(CONFIGURATION, GROUPS, owners, NODES, ["node-00"])
    owners = elect_owners(CONFIGURATION, GROUPS, owners, NODES - {"node-01"}, ["node-00"])
    assert len(owners) == len(CONFIGURATION.links)
    assert Counter(owners.values())["node-00"] <= 4


def test_link_without_a_live_replica_has_no_owner():
    live_nodes = NODES.difference(CONFIGURATION.placements["link-0"].members)
    assert "link-0" not in elect_owners(CONFIGURATION, GROUPS, {}, live_nodes)


def test_links_that_share_side_information_share_an_owner():
    configuration = build_configuration(5, link_count=3)
    groups = [LinkGroup(("link-0", "link-1"), 2), LinkGroup(("link-2",), 1)]
    owners = elect_owners(configuration, groups, {}, configuration.voters)
    assert owners["link-0"] == owners["link-1"] != owners["link-2"]


def test_rebalancing_converges_after_nodes_return():
    owners = elect_owners(CONFIGURATION, GROUPS, {}, sorted(NODES)[::3])
    assert compute_imbalance(owners) > 2
    for _ in range(20):
        owners = rebalance_owners(CONFIGURATION, GROUPS, owners, NODES)
    assert rebalance_owners(CONFIGURATION, GROUPS, owners, NODES) == owners
    assert compute_imbalance(owners) < 1.2


def test_link_changes_its_owner_at_most_twice_while_its_replica_set_moves():
    configuration = build_configuration(10, zone_count=1)
    owners, change_counts = elect_owners(configuration, GROUPS, {}, NODES), Counter()
    for step in converge_placement(add_nodes(configuration, build_nodes(range(10, 20), 1))):
        previous, owners = owners, elect_owners(step, GROUPS, owners, step.voters)
        change_counts.update(link for link in owners if owners[link] != previous[link])
    assert max(change_counts.values()) == 2
