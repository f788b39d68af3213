from collections import Counter

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from rokstad.configuration import node_changes, zones
from rokstad.configuration.model import Configuration, NodeInfo
from rokstad.configuration.node_commands import DrainZone
from rokstad.configuration.placement import choose_etcd_nodes, group_links
from rokstad.configuration.sensor_changes import add_sensors
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from tests.support.configurations import converge_placement

SENSORS = [
    SensorInfo(f"{link}/{index}", f"dam-{link}", f"link-{link}", "strain")
    for link in range(24)
    for index in range(5 + link % 4)
]


def build_nodes(layout, first_index=0, **fields):
    return [
        NodeInfo(f"node-{index:02d}", f"host-{index}", 8400, zone, **fields)
        for index, zone in enumerate(layout, first_index)
    ]


def build_cluster(layout, replica_count=5):
    nodes = build_nodes(layout)
    members = choose_etcd_nodes(nodes, zones.choose_member_count(nodes))
    nodes = [replace(node, has_etcd=node.name in members) for node in nodes]
    names = tuple(node.name for node in nodes)
    empty = Configuration(
        cluster_id="test", nodes={}, replica_count=replica_count, placement_nodes=names
    )
    return add_sensors(node_changes.add_nodes(empty, nodes), SENSORS)


def grow_cluster(configuration, layout):
    added = build_nodes(layout, configuration.next_node_index, state="joining")
    return converge_placement(node_changes.add_nodes(configuration, added))


def list_nodes(configuration, zone):
    return {name for name, node in configuration.nodes.items() if node.zone == zone}


def has_majority_zone(configuration, names):
    return 2 * max(Counter(configuration.nodes[name].zone for name in names).values()) > len(names)


def count_exposed_links(configuration):
    placements = configuration.placements.values()
    return sum(has_majority_zone(configuration, each.members) for each in placements)


def assert_spread(history):
    assert [count_exposed_links(each) for each in history] == [0] * len(history)
    final = history[-1]
    assert not has_majority_zone(final, [node.name for node in final.etcd_nodes])
    assert not final.placement_targets
    assert not list(zones.describe_placement_risks(final))


@pytest.mark.parametrize(
    ("layout", "replica_count"),
    [("abcab", 5), ("abcabca", 5), ("abca", 3), ("abcabca", 3), ("aaaaaabc", 3), ("aaaabbbbc", 5)],
)
def test_uneven_zones_hold_no_majority_and_use_every_node(layout, replica_count):
    configuration = build_cluster(layout, replica_count)
    assert_spread([configuration])
    loads = Counter(name for each in configuration.placements.values() for name in each.members)
    for zone in set(layout):
        zone_loads = [loads[name] for name in list_nodes(configuration, zone)]
        assert 0 < max(zone_loads) <= 1.5 * min(zone_loads)


@settings(max_examples=150)
@given(
    st.text("abcd", min_size=3, max_size=12),
    st.sampled_from([3, 5]),
    st.lists(st.tuples(st.sampled_from(["grow", "drain", "die"]), st.text("abcd", max_size=5))),
    st.randoms(use_true_random=False),
)
def test_no_step_of_any_change_gives_a_zone_a_majority(layout, replica_count, steps, rng):
    layout += "aabbc"[:: 1 if replica_count == 5 else 2]
    configuration = build_cluster(layout, replica_count)
    for action, added in steps[:4]:
        active = [node for node in configuration.nodes.values() if node.state == "active"]
        victim = rng.choice(active)
        if action == "grow":
            history = grow_cluster(configuration, added)
        elif action == "drain":
            active.remove(victim)
            assume(zones.can_spread_members(active, replica_count))
            history = converge_placement(node_changes.drain_node(configuration, victim.name))
        else:
            history = converge_placement(configuration, {victim.name})
            history += converge_placement(history[-1])
        assert_spread(history)
        configuration = history[-1]


def test_cluster_that_breaks_the_rule_moves_one_replica_of_each_exposed_link():
    legacy = build_cluster("aaaaaaa")
    legacy = replace(
        legacy,
        nodes={
            name: replace(node, zone=zone)
            for (name, node), zone in zip(legacy.nodes.items(), "aaabbcc", strict=True)
        },
    )
    exposed_count = count_exposed_links(legacy)
    assert list(zones.describe_placement_risks(legacy)) == [
        f"{exposed_count} of 24 links have no majority without zone 'a'.",
        "etcd has no majority without zone 'a'.",
    ]
    final = converge_placement(legacy)[-1]
    assert_spread([final])
    assert exposed_count == sum(
        len(set(replicas.members) - set(legacy.placements[link].members))
        for link, replicas in final.placements.items()
    )


@pytest.mark.parametrize("zone", "abc")
@pytest.mark.parametrize("replica_count", [3, 5])
def test_lost_zone_starts_no_rebuild(zone, replica_count):
    before = build_cluster("abc" * 6 + "ab", replica_count)
    dead_nodes = list_nodes(before, zone)
    during = converge_placement(before, dead_nodes)[-1]
    assert during.placements == before.placements
    [remedy] = zones.describe_lost_zones(during, during.voters - dead_nodes)
    assert f"zone {zone!r}" in remedy
    assert_spread(converge_placement(during))


def test_node_of_a_lost_zone_that_expires_first_keeps_its_replicas():
    before = build_cluster("abc" * 3)
    live_nodes, groups = before.voters - list_nodes(before, "c"), group_links(before.links)
    assert node_changes.reconcile_nodes(before, groups, live_nodes, {"node-02"}, {}) == before


def test_dead_node_is_rebuilt_on_live_nodes_while_a_zone_is_lost():
    before = build_cluster("abc" * 6 + "ab")
    dead_nodes = list_nodes(before, "c") | {"node-00"}
    history = converge_placement(before, dead_nodes)
    for link, replicas in history[-1].placements.items():
        if before.placements[link].is_quorum(before.voters - dead_nodes):
            assert "node-00" not in replicas.members
    assert not any(map(count_exposed_links, history))


def test_fourth_zone_allows_a_rebuild():
    before = build_cluster("abcd" * 3)
    history = converge_placement(before, list_nodes(before, "d"))
    assert_spread(history)
    assert list_nodes(before, "d").isdisjoint(history[-1].placement_nodes)


def test_zone_that_is_given_up_is_rebuilt_with_a_warning():
    before = build_cluster("abc" * 3)
    dead_nodes = list_nodes(before, "c")
    assert not list(zones.describe_layout_risks(before))
    removing = DrainZone("c").apply_to(before)
    assert "(3 in 'a', 3 in 'b') cannot spread 5" in next(zones.describe_layout_risks(removing))
    final = converge_placement(removing, dead_nodes)[-1]
    assert not any(node_changes.count_assignments(final, name) for name in dead_nodes)
    assert_spread(grow_cluster(final, "dd")[-1:])
    with pytest.raises(InvalidInputError, match=r"one of \['a', 'b', 'c'\], got 'x'"):
        DrainZone("x").apply_to(before)


def test_etcd_returns_to_a_zone_after_a_relocation():
    before = build_cluster("abc" * 3)
    reachable = before.voters - list_nodes(before, "a") - {"node-01"}
    relocated = node_changes.relocate_etcd(before, reachable)
    assert {node.zone for node in relocated.etcd_nodes} == {"b", "c"}
    assert_spread(converge_placement(relocated))


@pytest.mark.parametrize(
    ("layout", "expected"), [("a", 1), ("ab", 1), ("aaaaa", 5), ("aaabb", 5), ("aaaaabc", 3)]
)
def test_default_member_count_is_the_largest_that_the_zones_can_spread(layout, expected):
    assert zones.choose_member_count(build_nodes(layout)) == expected


def test_zone_with_half_of_the_nodes_is_reported():
    [risk] = zones.describe_layout_risks(build_cluster("aaaabbcc"))
    assert risk.startswith("Zone 'a' has at least half of the nodes")
