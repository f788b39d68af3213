"""Successors of owners that resign, with etcd's keys in memory."""

import asyncio
from unittest.mock import Mock

from rokstad.node.control.membership import Membership
from rokstad.node.etcd.client import EtcdEntry, EtcdVersion
from tests.support.configurations import build_configuration


class MemoryEtcd:
    version = EtcdVersion(raft_term=1)

    def __init__(self):
        self._entries, self._revision = {}, 0

    async def get_entries(self, _prefix):
        return dict(self._entries)

    async def compare_and_put(self, expected, value, *, lease_id=0):
        assert self._entries.get(expected.key, expected) == expected
        self._revision += 1
        create_revision = expected.create_revision or self._revision
        entry = EtcdEntry(expected.key, value, create_revision, self._revision, lease_id)
        self._entries[entry.key] = entry
        return True


def test_link_visits_every_replica_also_after_all_have_resigned():
    configuration, etcd = build_configuration(5, link_count=1), MemoryEtcd()
    contexts, memberships = {}, []
    for lease_id, name in enumerate(configuration.nodes, 1):
        context = Mock(
            configuration=configuration,
            owners={},
            live_nodes=set(),
            resigned_links=set(),
            shed_links={},
            is_catching_up=lambda: False,
        )
        context.name, context.transport.refusal_times = name, {}
        contexts[name] = context
        memberships.append(Membership(context, etcd, Mock(lease_id=lease_id)))

    async def resign_link():
        for membership in 3 * memberships:
            await membership.refresh_state()
        owner = context.owners["link-0"]
        contexts[owner].resigned_links.add("link-0")
        return owner

    for _ in range(3):
        assert {asyncio.run(resign_link()) for _ in contexts} == contexts.keys()


def test_shed_link_goes_to_the_replica_that_accepted_it():
    configuration, etcd = build_configuration(3, link_count=1), MemoryEtcd()
    contexts = {
        name: Mock(configuration=configuration, owners={}, live_nodes=set(), resigned_links=set())
        for name in configuration.nodes
    }

    def send_message(peer, channel, payload):
        for call in contexts[peer].transport.register_message_handler.call_args_list:
            if call.args[0] == channel:
                call.args[1]("", payload)

    async def shed_link():
        memberships = []
        for lease_id, (name, context) in enumerate(contexts.items(), 1):
            context.name, context.transport.refusal_times, context.shed_links = name, {}, {}
            context.transport.send_message, context.is_catching_up = send_message, lambda: False
            memberships.append(Membership(context, etcd, Mock(lease_id=lease_id)))
        for membership in 3 * memberships:
            await membership.refresh_state()
        # The first owner is the coordinator, which writes the moves of the others too.
        for successor in reversed(contexts):
            contexts[context.owners["link-0"]].shed_links["link-0"] = successor
            for membership in 3 * memberships:
                await membership.refresh_state()
            assert [each.owners["link-0"] for each in contexts.values()] == [successor] * 3

    asyncio.run(shed_link())


def test_links_of_a_dead_node_avoid_a_node_that_is_catching_up():
    configuration, etcd = build_configuration(3, link_count=6), MemoryEtcd()
    first = next(iter(configuration.nodes))
    owners = dict.fromkeys(configuration.links, "dead")
    memberships = []
    for lease_id, name in enumerate(configuration.nodes, 1):
        context = Mock(configuration=configuration, owners=owners, live_nodes=set())
        context.name, context.transport.refusal_times = name, {}
        context.resigned_links, context.shed_links = set(), {}
        context.is_catching_up.return_value = name != first
        memberships.append(Membership(context, etcd, Mock(lease_id=lease_id)))

    async def refresh_nodes():
        for membership in 3 * memberships:
            await membership.refresh_state()

    asyncio.run(refresh_nodes())
    assert context.owners == dict.fromkeys(configuration.links, first)
