"""How the nodes agree on each generation of the configuration: single-decree Paxos.

Each operation is a generator without I/O. It yields a `Round`, which its driver performs, and
receives the reports. Two rules extend Paxos to disks that are rolled back:

- A quorum is a set of reports that `Configuration.assess_freshness` rates as recovered.
- A vote counts only if it is repeated after the whole quorum has voted. A node that loses it later
  then recovers it from the other voters.
"""

import random
from collections.abc import Callable, Collection, Generator, Mapping
from dataclasses import dataclass
from typing import TypeVar

from rokstad.configuration.local_copy import (
    AcceptorState,
    Ballot,
    ConfigurationCopy,
    CopyReport,
    CopyUpdate,
    DiskState,
)
from rokstad.configuration.model import Configuration, Freshness
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.errors import UnavailableError

_Result = TypeVar("_Result")

Reports = Mapping[str, CopyReport]

QUERY_TIMEOUT_SECONDS = 3.0
# A node may have to fetch the inventory before it answers.
TRANSFER_TIMEOUT_SECONDS = 30.0


@dataclass(frozen=True, slots=True)
class Round:
    """Send `update` to `nodes`. It ends once all have answered or failed, or `is_sufficient`."""

    nodes: Collection[str]
    update: CopyUpdate
    is_sufficient: Callable[[Reports], bool] = lambda _: False
    timeout_seconds: float = TRANSFER_TIMEOUT_SECONDS


Operation = Generator[Round, Reports, _Result]


def synchronize_copy(
    copy: ConfigurationCopy, required: Freshness = Freshness.RECOVERED
) -> Operation[bool]:
    """Merge the other nodes' copies. Return whether their reports show the `required` freshness."""

    def select_members(reports: Reports) -> Reports:
        return {name: each for name, each in reports.items() if copy.is_fellow_member(each.status)}

    def assess_freshness(reports: Reports) -> Freshness:
        members = select_members(reports)
        if copy.is_provisioned and _may_have_grown(copy.configuration, members):
            return Freshness.UNCHECKED
        if copy.is_empty and _awaits_restored_node(reports):
            return Freshness.UNCHECKED
        return _assess_freshness(copy.configuration, members)

    def is_sufficient(reports: Reports) -> bool:
        """A node that has not caught up must not outvote one that merely replies later."""
        checked = {name: each for name, each in reports.items() if each.status.freshness}
        is_recovered = not copy.is_empty and assess_freshness(reports) is Freshness.RECOVERED
        return is_recovered or assess_freshness(checked) >= required

    def is_source(report: CopyReport) -> bool:
        if copy.is_fellow_member(report.status):
            return _is_ahead(report, copy)
        return copy.may_adopt(report.status)

    while copy.disk_state is DiskState.MEMBER:
        reports = yield Round(
            copy.configuration.nodes, CopyUpdate(), is_sufficient, QUERY_TIMEOUT_SECONDS
        )
        source = next((name for name in reports if is_source(reports[name])), None)
        if source is None:
            freshness = assess_freshness(reports)
            copy.freshness = max(copy.freshness, freshness)
            return freshness >= required
        yield from fetch_copy(copy, source)
        if is_source(reports[source]):
            break
    return False


def update_outdated_nodes(copy: ConfigurationCopy, nodes: Collection[str]) -> Operation[None]:
    """Send the copy to those of `nodes` that need it. Their own may not list this node."""
    reports = yield Round(nodes, CopyUpdate(), timeout_seconds=QUERY_TIMEOUT_SECONDS)
    outdated = [
        name
        for name, each in reports.items()
        if each.status.version < copy.configuration.version
        or each.status.disk_state is DiskState.REJOINING
    ]
    yield Round(outdated, CopyUpdate(copy.acceptor, copy.configuration))


def prepare_change(
    copy: ConfigurationCopy, rng: random.Random
) -> Operation[tuple[Ballot, Configuration]]:
    """Finish any interrupted change. Return a ballot for one `commit_change`, and its base."""
    while True:
        if not (yield from synchronize_copy(copy)):
            raise UnavailableError(
                "an unreachable node may hold a newer configuration; start the missing nodes, or "
                "replace or remove them with --force"
            )
        base, ballot = copy.configuration, (copy.acceptor.promised[0] + 1, rng.getrandbits(63))
        votes = yield from _collect_votes(base, AcceptorState(ballot))
        if votes is None:
            raise UnavailableError("too few nodes are ready to store a change; try again")
        if copy.configuration is not base or any(_is_ahead(each, copy) for each in votes.values()):
            continue
        pending = copy.get_pending_proposal()
        if pending is None:
            return ballot, base
        yield from commit_change(ballot, base, pending)


def commit_change(ballot: Ballot, base: Configuration, proposal: Configuration) -> Operation[None]:
    """Have a quorum choose `proposal` as the successor of `base`, and a majority adopt it."""

    def is_confirmed(reports: Reports) -> bool:
        holders = _list_holders(proposal, reports)
        return base.is_majority(holders) and proposal.is_majority(holders)

    is_chosen = yield from _collect_votes(base, AcceptorState(ballot, ballot, proposal))
    update = CopyUpdate(configuration=proposal)
    if not (is_chosen and is_confirmed((yield Round(base.nodes, update, is_confirmed)))):
        raise UnavailableError(
            f"too few of the {len(base.voters)} nodes stored the change, so it is not confirmed; "
            "it may still take effect"
        )


def find_settled_changes(configuration: Configuration) -> Operation[dict[str, ReplicaSet]]:
    """Return the unsettled replica set changes that `configuration.can_settle_change` allows."""
    changes = configuration.find_unsettled_changes()

    def select_changes(holders: Collection[str]) -> dict[str, ReplicaSet]:
        settled = {
            each for each in set(changes.values()) if configuration.can_settle_change(each, holders)
        }
        return {link: each for link, each in changes.items() if each in settled}

    holders = yield from find_holders(configuration, lambda nodes: select_changes(nodes) == changes)
    return select_changes(holders)


def find_holders(
    configuration: Configuration, is_sufficient: Callable[[Collection[str]], bool]
) -> Operation[Collection[str]]:
    """Send `configuration` to all nodes, and return those that had it on disk at the same time."""
    nodes: Collection[str] = configuration.nodes
    for update in CopyUpdate(configuration=configuration), CopyUpdate():
        reports = yield Round(
            nodes,
            update,
            lambda reports: is_sufficient(_list_holders(configuration, reports)),
            QUERY_TIMEOUT_SECONDS,
        )
        nodes = _list_holders(configuration, reports)
    return nodes


def fetch_copy(copy: ConfigurationCopy, source: str) -> Operation[bool]:
    """Merge the copy of node `source`. Return whether it answered."""
    fetched = yield Round([source], CopyUpdate(returns_content=True), timeout_seconds=5.0)
    if source in fetched and (content := fetched[source].content):
        yield Round([copy.name], content)
    return source in fetched


def _collect_votes(base: Configuration, state: AcceptorState) -> Operation[Reports | None]:
    """Return the reports of a quorum that has synced `state` and promised no higher ballot."""
    ballot, rank = state.promised, state.proposal_rank

    def select_votes(reports: Reports) -> Reports:
        return {
            name: report
            for name, report in reports.items()
            if report.is_synced and report.promised == ballot and report.proposal_rank >= rank
        }

    def has_quorum(reports: Reports) -> bool:
        return _assess_freshness(base, select_votes(reports)) is Freshness.RECOVERED

    # A quorum stores each generation before the next one, whose voters it defines, is proposed.
    update = CopyUpdate(state, None if state.proposal else base)
    reports = yield Round(base.nodes, update, has_quorum)
    if has_quorum(reports):
        reports = yield Round(select_votes(reports), CopyUpdate(AcceptorState(ballot)), has_quorum)
    return select_votes(reports) if has_quorum(reports) else None


def _list_holders(configuration: Configuration, reports: Reports) -> list[str]:
    return [
        name
        for name, report in reports.items()
        if report.is_synced and report.status.version >= configuration.version
    ]


def _is_ahead(report: CopyReport, copy: ConfigurationCopy) -> bool:
    return (
        report.status.version > copy.configuration.version
        or report.promised > copy.acceptor.promised
        or (
            report.proposal_rank > copy.acceptor.proposal_rank
            and not copy.is_obsolete(report.proposal_voters)
        )
    )


def _may_have_grown(configuration: Configuration, reports: Reports) -> bool:
    """Return whether silent nodes may have joined since, so that the others are no majority."""
    has_recovered_node = Freshness.RECOVERED in (each.status.freshness for each in reports.values())
    return not has_recovered_node and 2 * len(reports) <= len(configuration.nodes)


def _awaits_restored_node(reports: Reports) -> bool:
    """Return whether empty disks must leave it to a restored one to continue the cluster."""
    statuses = [each.status for each in reports.values()]
    return any(each.disk_state is DiskState.RESTORED for each in statuses) and not any(
        each.freshness for each in statuses
    )


def _assess_freshness(configuration: Configuration, reports: Reports) -> Freshness:
    return configuration.assess_freshness(
        {name: each.status.freshness for name, each in reports.items()}
    )
