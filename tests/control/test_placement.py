from collections import Counter
from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.configuration import node_changes
from rokstad.configuration.model import Configuration
from rokstad.configuration.placement import group_links
from rokstad.configuration.replica_moves import MAX_CHANGES_PER_NODE, advance_placements
from rokstad.errors import InvalidInputError
from tests.support.configurations import build_configuration, build_nodes, converge_placement


def count_stored_sensors(configuration: Configuration) -> Counter[str]:
    loads: Counter[str] = Counter()
    for link, replicas in configuration.placements.items():
        loads.update(dict.fromkeys(replicas.members, len(configuration.links[link])))
    return loads


def assert_balanced(configuration: Configuration, node_count: int, tolerance: float) -> None:
    loads = count_stored_sensors(configuration)
    assert len(loads) == node_count
    assert max(loads.values()) <= tolerance * loads.total() / node_count


def assert_no_zone_has_a_majority(configuration: Configuration) -> None:
    for replicas in configuration.placements.values():
        zones = Counter(configuration.nodes[name].zone for name in replicas.members)
        assert max(zones.values()) <= 2


@pytest.mark.parametrize(
    ("node_count", "set_count"), [(5, 1), (6, 6), (20, 8), (21, 21), (22, 22), (40, 16)]
)
def test_initial_placement_is_balanced_over_nodes_and_zones(node_count, set_count):
    configuration = build_configuration(node_count)
    assert len({replicas.members for replicas in configuration.placements.values()}) <= set_count
    assert_balanced(configuration, node_count, 1.15)
    assert_no_zone_has_a_majority(configuration)


@pytest.mark.parametrize("node_count", [10, 15, 20, 21, 40])
@pytest.mark.parametrize("zone_index", range(3))
def test_ownership_can_move_between_all_survivors_of_a_zone(node_count, zone_index):
    configuration = build_configuration(node_count)
    nodes = configuration.nodes
    lost_zone = sorted({node.zone for node in nodes.values()})[zone_index]
    survivors = {name for name in nodes if nodes[name].zone != lost_zone}
    sets = {frozenset(survivors) & set(each.members) for each in configuration.placements.values()}
    connected = {min(survivors)}
    for _ in sets:
        connected = connected.union(*(each for each in sets if each & connected))
    assert connected == survivors


def test_doubling_the_nodes_changes_one_member_and_one_voter_at_a_time():
    added = build_nodes(range(20, 40), state="joining")
    history = converge_placement(node_changes.add_nodes(build_configuration(20), added))
    for before, after in pairwise(history):
        assert len(before.voters ^ after.voters) <= 1
        for link, replicas in after.placements.items():
            assert len(set(replicas.members) - set(before.placements[link].members)) <= 1
    assert_balanced(history[-1], 40, 1.1)
    assert_no_zone_has_a_majority(history[-1])


def test_rebuild_moves_only_the_dead_nodes_replicas_and_etcd_member():
    before = build_configuration(20)
    after = converge_placement(before, dead_nodes={"node-01"})[-1]
    for link, replicas in after.placements.items():
        assert set(before.placements[link].members) - {"node-01"} <= set(replicas.members)
        assert len(replicas.members) == 5
    assert_balanced(after, 19, 1.2)
    assert_no_zone_has_a_majority(after)
    assert len(after.etcd_nodes) == 5
    assert "node-01" not in node_changes.remove_node(after, "node-01").nodes


def test_replica_set_without_a_live_majority_is_never_rebuilt():
    before = build_configuration(20)
    replicas = before.placements["link-0"]
    after = converge_placement(before, dead_nodes=replicas.members[:3])[-1]
    assert after.placements["link-0"] == replicas


def test_node_that_is_briefly_dead_keeps_its_replicas():
    configuration = build_configuration(7)
    live_nodes, groups = configuration.voters - {"node-00"}, group_links(configuration.links)
    assert node_changes.reconcile_nodes(configuration, groups, live_nodes, (), {}) == configuration


def test_change_is_aborted_when_the_newcomer_dies():
    changing = converge_placement(node_changes.drain_node(build_configuration(6, 1), "node-00"))[1]
    replicas = changing.placements["link-0"]
    assert replicas.joining is not None
    aborted = advance_placements(changing, changing.voters - {replicas.joining}, {})
    assert aborted.placements["link-0"] == replicas.abort_change()


def test_owner_leaves_a_moving_replica_set_last():
    before = build_configuration(5, 10)
    owners = dict.fromkeys(before.links, "node-00")
    history = converge_placement(
        node_changes.add_nodes(before, build_nodes(range(5, 10))), (), owners
    )
    last_sets = {
        link: set(replicas.next_members)
        for step in history
        for link, replicas in step.placements.items()
        if replicas.leaving == "node-00"
    }
    assert last_sets
    assert all(set(history[-1].placements[link].members) == last_sets[link] for link in last_sets)


@pytest.mark.parametrize("dead_nodes", [(), ("node-01",)])
def test_replacement_moves_only_the_replicas_of_its_predecessor(dead_nodes):
    before = build_configuration(20)
    added = build_nodes(range(20, 21), state="joining", predecessor="node-01")
    after = converge_placement(node_changes.add_nodes(before, added), dead_nodes)[-1]
    for link, replicas in before.placements.items():
        expected = {"node-20" if name == "node-01" else name for name in replicas.members}
        assert set(after.placements[link].members) == expected
        assert after.placements[link].version <= replicas.version + 2
    assert not node_changes.count_assignments(after, "node-01")


def test_no_node_takes_part_in_many_changes_at_once():
    history = converge_placement(node_changes.drain_node(build_configuration(10), "node-00"))
    counts = [
        sum(each.is_changing and name in each.nodes for each in step.placements.values())
        for step in history
        for name in step.nodes
    ]
    assert max(counts) == MAX_CHANGES_PER_NODE


def test_links_wait_for_the_nodes_that_are_still_joining():
    added = [*build_nodes(range(5, 6)), *build_nodes(range(6, 7), state="joining")]
    configuration = node_changes.add_nodes(build_configuration(5, 12), added)
    arguments = configuration, group_links(configuration.links), configuration.voters, (), {}
    assert node_changes.reconcile_nodes(*arguments, has_recent_join=True) == configuration
    assert node_changes.reconcile_nodes(*arguments).placement_targets


def test_node_with_replicas_cannot_be_removed_or_drained_without_a_substitute():
    configuration = build_configuration(5, 1)
    with pytest.raises(InvalidInputError, match="drain it first"):
        node_changes.remove_node(configuration, "node-04")
    with pytest.raises(InvalidInputError, match="4 nodes would remain for 5 replicas"):
        node_changes.drain_node(configuration, "node-04")


@settings(max_examples=40, derandomize=True, deadline=None)
@given(st.integers(1, 12), st.integers(0, 6), st.integers(1, 4), st.integers(1, 7))
def test_growth_and_resizing_converge(node_count, added_count, zone_count, replica_count):
    added = build_nodes(range(node_count, node_count + added_count), zone_count, state="joining")
    configuration = node_changes.add_nodes(build_configuration(node_count, 12, zone_count), added)
    replica_count = min(replica_count, node_count + added_count)
    grown = converge_placement(configuration)[-1]
    final = converge_placement(node_changes.set_replica_count(grown, replica_count))[-1]
    assert {len(set(replicas.members)) for replicas in final.placements.values()} == {replica_count}
    assert not final.placement_targets
    assert len(final.etcd_nodes) in (1, 3, 5)


def count_copied_sensors(before: Configuration, after: Configuration) -> int:
    return sum(
        len(before.links[link]) * len({*replicas.members} - {*before.placements[link].members})
        for link, replicas in after.placements.items()
    )


@pytest.mark.parametrize(("node_count", "added_count"), [(5, 1), (7, 1), (20, 1), (20, 2), (20, 5)])
def test_growth_copies_little_more_than_the_share_of_the_new_nodes(node_count, added_count):
    before, total_count = build_configuration(node_count), node_count + added_count
    added = build_nodes(range(node_count, total_count), state="joining")
    after = converge_placement(node_changes.add_nodes(before, added))[-1]
    share = count_stored_sensors(before).total() * added_count / total_count
    assert count_copied_sensors(before, after) <= 1.25 * share
    assert_balanced(after, total_count, 1.15)
    assert_no_zone_has_a_majority(after)


@pytest.mark.parametrize("node_count", [6, 7, 20, 21])
def test_node_that_returns_during_its_rebuild_cancels_the_copies(node_count):
    before = build_configuration(node_count)
    groups, live_nodes = group_links(before.links), before.voters - {"node-05"}
    rebuilding = node_changes.reconcile_nodes(before, groups, live_nodes, {"node-05"}, {})
    assert any(each.leaving == "node-05" for each in rebuilding.placements.values())
    returned = node_changes.reconcile_nodes(rebuilding, groups, before.voters, (), {})
    assert not any(each.leaving == "node-05" for each in returned.placements.values())
    final = converge_placement(returned)[-1]
    assert count_copied_sensors(before, final) == 0
