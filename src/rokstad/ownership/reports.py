"""An owner's claims, and the reports of the replicas' summaries that it assembles from their votes.

A claim has the digests of the owner's own summary, and a vote only the parts that differ. A replica
has at most one claim to answer, however many rounds begin meanwhile.
"""

from typing import NamedTuple

from rokstad.ownership.quorum import QuorumWriter
from rokstad.ownership.runtime import ShardContext
from rokstad.protocol.rates import Epoch
from rokstad.replication import messages
from rokstad.replication.comparison import apply_page, build_query
from rokstad.replication.probes import OutstandingRequests
from rokstad.storage.coverage import MAX_SECOND
from rokstad.storage.packed_summary import PackedSummary


class Report(NamedTuple):
    """A replica's summary, and the fields of its votes. All its pages have `token`."""

    summary: PackedSummary
    token: int
    is_recovered: bool
    has_empty_disk: bool


class _Claim(NamedTuple):
    sequence: int
    # The owner's summary with the replica's earlier pages, and whether it had recovered at each.
    view: PackedSummary
    is_recovered: bool


class ReportRequester:
    """Sends the claims of one epoch."""

    def __init__(self, context: ShardContext, writer: QuorumWriter, epoch: Epoch) -> None:
        self._context, self._writer, self._epoch = context, writer, epoch
        self._claims: dict[str, _Claim] = {}
        self._requests = OutstandingRequests(context.runtime.probes)
        self._sequence = 0

    def list_idle_nodes(self, nodes: list[str]) -> list[str]:
        """Return those of `nodes` whose last claim has been answered or lost."""
        return [node for node in nodes if not self._requests.is_outstanding(node)]

    def request_reports(self, nodes: list[str]) -> None:
        """Begin a new report of each of `nodes` that is idle."""
        if nodes := self.list_idle_nodes(nodes):
            local = self._context.get_local_summary()
            for node in nodes:
                self._send_claim(node, local, MAX_SECOND, is_recovered=True)

    def receive_vote(self, node: str, vote: messages.ClaimVote) -> Report | None:
        """Return the report of the current round that `vote` completes, or request its rest."""
        claim = self._claims.get(node)
        if claim is None or claim.sequence != vote.sequence:
            return None
        del self._claims[node]
        self._requests.remove_request(node)
        if vote.round_number != self._writer.round_number:
            self.request_reports([node])
            return None
        view = apply_page(claim.view, vote.page)
        is_recovered = claim.is_recovered and vote.is_recovered
        if vote.page.next_end is None:
            return Report(view, vote.token, is_recovered, vote.has_empty_disk)
        self._send_claim(node, view, vote.page.next_end, is_recovered=is_recovered)
        return None

    def _send_claim(self, node: str, view: PackedSummary, end: int, *, is_recovered: bool) -> None:
        self._sequence += 1
        self._claims[node] = _Claim(self._sequence, view, is_recovered)
        self._requests.add_request(node)
        round_number, query = self._writer.round_number, build_query(view, end)
        claim = messages.Claim(self._epoch, round_number, self._sequence, query)
        self._context.send_message(node, claim)
