"""Random restores, forced recoveries and late disks, against a short model of their promises."""

import os
from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace

from rokstad.configuration import incarnations
from rokstad.configuration.lineage import descends_from
from rokstad.configuration.local_copy import ConfigurationCopy, DiskState
from rokstad.configuration.model import Freshness, Role, Token
from rokstad.configuration.token_commands import CreateToken, ReinstateToken, RevokeToken
from rokstad.configuration.validation import validate_successor
from tests.support.configurations import build_configuration
from tests.support.simulated_cluster.network import Network
from tests.support.simulated_cluster.scheduler import Scheduler
from tests.support.simulated_recovery import ADMIN_HASH, Disk, RecoveryNode

SEED_COUNT = int(os.environ.get("ROKSTAD_RECOVERY_SEEDS", "20"))
EPISODE_COUNT = 8


class RecoveryRun:
    def __init__(self, seed):
        self.scheduler = Scheduler(seed)
        self.rng, self.network = self.scheduler.rng, Network(self.scheduler)
        initial = build_configuration(self.rng.choice([3, 4, 5, 7]), 2)
        initial = replace(initial, tokens={ADMIN_HASH: Token("admin", Role.ADMIN)})
        self.all_nodes = [
            RecoveryNode(name, self.scheduler, self.network, initial, self.check_adoption)
            for name in initial.nodes
        ]
        self.nodes = list(self.all_nodes)
        # The model: each generation's hash, and each revocation with its incarnation.
        self.hashes, self.revocations = {}, {}
        # The tokens that were confirmed since the last loss of a majority, and not revoked.
        self.valid_tokens = set()
        self.backups, self.late_disks, self.counts = [], [], Counter()
        self.start_nodes(self.nodes)
        self.settle_cluster()

    def check_adoption(self, before: ConfigurationCopy, adopted):
        if adopted.incarnation != before.configuration.incarnation:
            is_invited = before.invitation == adopted.incarnation.nonce
            is_allowed = is_invited or before.is_empty or before.disk_state is not DiskState.MEMBER
            assert is_allowed, "a disk of another incarnation merged by itself"
            if before.disk_state is not DiskState.REJOINING:
                assert adopted.incarnation > before.configuration.incarnation
            validate_successor(adopted, adopted)
        key = adopted.incarnation, adopted.generation
        assert self.hashes.setdefault(key, adopted.generation_hash) == adopted.generation_hash

    def check_tokens(self):
        for copy in (node.copy for node in self.all_nodes if node.is_serving):
            for key, token in copy.configuration.tokens.items():
                if key in self.revocations and not token.is_suspended:
                    revoked_in = self.revocations[key]
                    assert copy.configuration.incarnation <= revoked_in, "a revoked token works"

    def run_for(self, seconds, *, has_changes=False):
        for _ in range(int(4 * seconds)):
            if has_changes and self.rng.random() < 0.2:
                self.change_token(self.rng.choice(self.nodes))
            self.scheduler.run_until(lambda: False, 0.25)
            self.check_tokens()

    def change_token(self, node):
        def record_revocation(committed):
            self.revocations.setdefault(name, committed.incarnation)

        if not node.is_running:
            return
        if len(self.valid_tokens) > 1 and self.rng.random() < 0.5:
            self.valid_tokens.remove(name := self.rng.choice(sorted(self.valid_tokens)))
            node.commit_edit(RevokeToken(name).apply_to, record_revocation)
        else:
            name = f"token-{self.rng.getrandbits(32)}"
            command = CreateToken(name, Token(name, Role.VIEWER))
            node.commit_edit(command.apply_to, lambda _: self.valid_tokens.add(name))

    def start_nodes(self, nodes):
        for node in self.rng.sample(nodes, len(nodes)):
            node.start_process()
            self.run_for(self.rng.choice([0, 0, 1, 5]))

    def restore_node(self, node, backup):
        """Like `rokstad restore` to an empty disk."""
        newest = max(backup, node.provisioned, key=lambda each: each.version)
        node.disk = Disk(newest, state=DiskState.RESTORED)

    def is_settled(self):
        return (
            all(
                node.is_running and node.copy.freshness is Freshness.RECOVERED
                for node in self.nodes
            )
            and len({node.copy.configuration.version for node in self.nodes}) == 1
        )

    def settle_cluster(self):
        """Heal the network, do what the nodes ask of the operator, and check the result."""
        self.network.heal_faults()
        for _ in range(3):
            self.start_nodes(self.nodes)
            self.run_for(12)
            if self.is_settled():
                break
            if stopped := [node for node in self.nodes if not node.is_running]:
                for node in stopped:
                    assert node.disk.state is DiskState.SUPERSEDED
                    node.disk = Disk(node.disk.configuration, state=DiskState.REJOINING)
                    self.counts["rejoin"] += 1
            else:
                self.counts["recover"] += 1
                self.get_newest(self.nodes).recover_cluster()
        assert self.is_settled()
        assert not any(node.is_serving for node in self.all_nodes if node not in self.nodes)
        tokens = self.configuration.tokens
        assert tokens.keys() >= self.valid_tokens and not tokens[ADMIN_HASH].is_suspended
        assert all(tokens[name].is_suspended for name in self.revocations.keys() & tokens.keys())
        for name in sorted(tokens.keys() - self.revocations.keys())[:3]:
            if tokens[name].is_suspended:
                on_confirmation = partial(lambda name, _: self.valid_tokens.add(name), name)
                self.nodes[0].commit_edit(ReinstateToken(name).apply_to, on_confirmation)
                self.run_for(1)

    @property
    def configuration(self):
        return self.nodes[0].copy.configuration

    def get_newest(self, nodes):
        return max(nodes, key=lambda node: node.copy.configuration.version)

    def run_episode(self):
        self.network.loss_probability = self.rng.choice([0, 0, 0.05])
        self.network.mean_delay_seconds = self.rng.choice([0.002, 0.05])
        self.backups.append(self.rng.choice(self.nodes).disk.configuration)
        self.run_for(10, has_changes=True)
        self.run_for(4)
        episode = self.rng.choice(EPISODES)
        if len(self.nodes) >= 3 or episode is restore_cluster:
            self.counts[episode.__name__] += 1
            episode(self, self.rng.sample(self.nodes, len(self.nodes)))
        self.settle_cluster()


def restore_one_node(run, nodes):
    incarnation = run.configuration.incarnation
    nodes[0].kill_process()
    run.restore_node(nodes[0], run.rng.choice(run.backups))
    run.run_for(3, has_changes=True)
    run.start_nodes(nodes[:1])
    run.run_for(15, has_changes=True)
    counts = run.counts.copy()
    run.settle_cluster()
    assert (run.configuration.incarnation, run.counts) == (incarnation, counts)


def restore_cluster(run, nodes):
    incarnation = run.configuration.incarnation
    run.valid_tokens.clear()
    for node in nodes:
        node.kill_process()
        run.late_disks.append((node, node.disk))
        node.disk = None
    restored = nodes[: run.rng.randint(1, len(nodes))]
    for node in restored:
        run.restore_node(node, run.rng.choice(run.backups[-3:]))
    run.start_nodes(restored)
    run.settle_cluster()
    assert run.configuration.incarnation > incarnation


def return_late_disk(run, nodes):
    before = run.configuration
    if disks := [(node, disk) for node, disk in run.late_disks if node in nodes]:
        node, disk = run.rng.choice(disks)
        node.kill_process()
        node.disk = disk
        run.start_nodes([node])
        run.run_for(15)
        assert not node.is_running
        run.settle_cluster()
        assert run.configuration.incarnation == before.incarnation
        assert descends_from(run.configuration, before)


def force_recovery(run, nodes):
    """A bare majority confirms changes. One of it is rolled back, and the rest of it is cut off."""
    old_disk, lagging_count = nodes[0].disk, (len(nodes) - 1) // 2
    lagging, hidden = nodes[1 : 1 + lagging_count], nodes[1 + lagging_count :]
    heal_network = run.network.isolate_group(*(node.name for node in lagging))
    run.run_for(10, has_changes=True)
    nodes[0].kill_process()
    run.run_for(4)
    nodes[0].disk = old_disk
    run.network.isolate_group(*(node.name for node in hidden))
    heal_network()
    nodes[0].start_process()
    run.run_for(10)
    if run.configuration.is_majority(node.name for node in (nodes[0], *lagging)):
        run.valid_tokens.clear()
        lagging[0].recover_cluster(is_forced=True)
        run.run_for(15)
        run.change_token(lagging[0])
        run.run_for(5)


def resume_from_minority(run, nodes):
    """The other nodes keep running and changing tokens, until they meet the new incarnation."""
    survivors = nodes[: run.rng.randint(1, len(nodes) // 2)]
    run.network.isolate_group(*(node.name for node in survivors))
    run.run_for(10, has_changes=True)
    run.run_for(4)
    run.network.loss_probability = 0
    given_up = [node.name for node in nodes if node not in survivors]
    old_version = max(each.version for each in run.configuration.placements.values())
    run.get_newest(survivors).recover_cluster(given_up)
    run.nodes = survivors
    run.valid_tokens.clear()
    run.run_for(10)
    assert run.is_settled()
    assert all(each.version > old_version for each in run.configuration.placements.values())
    for node in survivors:
        node.provisioned = run.configuration


EPISODES = (
    *(restore_one_node, restore_cluster, return_late_disk, force_recovery) * 2,
    resume_from_minority,
)


def run_seed(seed):
    run = RecoveryRun(seed)
    for _ in range(EPISODE_COUNT):
        run.run_episode()
    return run.counts


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_recoveries_keep_the_promises(seed):
    assert run_seed(seed)


def iterate_failures():
    for seed in range(10):
        try:
            run_seed(seed)
        except AssertionError as error:
            yield str(error)


def test_model_detects_a_recovery_that_suspends_no_token(monkeypatch):
    def keep_tokens(base, *arguments):
        return replace(create_first_generation(base, *arguments), tokens=base.tokens)

    create_first_generation = incarnations.create_first_generation
    monkeypatch.setattr(incarnations, "create_first_generation", keep_tokens)
    assert any("a revoked token works" in message for message in iterate_failures())


def test_model_detects_a_disk_that_merges_by_itself(monkeypatch):
    def may_adopt(copy, other):
        return other.version > copy.configuration.version or original(copy, other)

    original = ConfigurationCopy.may_adopt
    monkeypatch.setattr(ConfigurationCopy, "may_adopt", may_adopt)
    monkeypatch.setattr(ConfigurationCopy, "_stop_member", lambda *_: None)
    assert any("merged by itself" in message for message in iterate_failures())
