"""Deletion of a link from a node that has left its replica set."""

from functools import partial

from rokstad.replication import messages
from rokstad.replication.comparison import apply_page, build_query
from rokstad.replication.coverage import find_missing_metadata
from rokstad.replication.missing import find_missing_records
from rokstad.replication.request_window import RepairRequest
from rokstad.replication.runtime import LinkContext
from rokstad.replication.timers import RetryTimer
from rokstad.storage.coverage import MAX_SECOND
from rokstad.storage.packed_summary import PackedSummary


class ReplicaRemoval:
    """Has the members merge from this node, and deletes the link once a recovered quorum has."""

    def __init__(self, context: LinkContext) -> None:
        self._context = context
        self._window = context.runtime.repair_requests
        self._timer = RetryTimer(context.runtime.clock, 0.5, 4.0)
        self._requests: dict[str, RepairRequest] = {}
        # The summary that this round compares, and the members that have all of it.
        self._local: PackedSummary | None = None
        self._complete_members: set[str] = set()
        self._is_deleting = False
        self.is_finished = False

    def close(self) -> None:
        """Cancel the comparisons in progress."""
        for request in self._requests.values():
            self._window.cancel_request(request)
        self._requests = {}

    def advance_time(self) -> None:
        is_comparing = not all(map(self._window.is_unresponsive, self._requests))
        if not (self._is_deleting or is_comparing) and self._timer.poll_expiry():
            local = self._local = self._context.get_local_summary()
            self._complete_members.clear()
            for member in self._context.replica_set.nodes:
                if member not in self._requests:
                    self._request_page(member, local, local, MAX_SECOND, is_recovered=True)

    def _request_page(
        self,
        member: str,
        local: PackedSummary,
        view: PackedSummary,
        end: int,
        *,
        is_recovered: bool,
    ) -> None:
        """`view` is `local` with the member's pages from `end` on."""

        def send_message(request_id: int) -> None:
            query = build_query(view, end)
            self._context.send_message(member, messages.SummaryRequest(request_id, None, query))

        on_reply = partial(self._receive_page, member, local, view, is_recovered=is_recovered)
        self._requests[member] = RepairRequest(member, send_message, on_reply)
        self._window.submit_request(self._requests[member], is_continuation=end != MAX_SECOND)

    def _receive_page(
        self,
        member: str,
        local: PackedSummary,
        view: PackedSummary,
        reply: messages.RepairReply | None,
        *,
        is_recovered: bool,
    ) -> None:
        del self._requests[member]
        if not isinstance(reply, messages.SummaryReply) or local is not self._local:
            return
        context, page = self._context, reply.page
        view, is_recovered = apply_page(view, page), is_recovered and reply.is_recovered
        if find_missing_metadata(view.unpack_metadata(), local.unpack_metadata()) or any(
            find_missing_records(view, local.get_period(period.start)) for period in page.periods
        ):
            context.send_message(member, messages.RepairHint([context.runtime.name]))
        elif page.next_end is not None:
            self._request_page(member, local, view, page.next_end, is_recovered=is_recovered)
        elif is_recovered and not context.may_join:
            self._complete_members.add(member)
            if context.replica_set.is_quorum(self._complete_members):
                self._delete_link(local)

    def _delete_link(self, compared: PackedSummary) -> None:
        context, disk = self._context, self._context.runtime.disk
        # The comparison has missed any later write, and a queued one would run after the drop.
        if not disk.has_pending_write(context.link) and context.get_local_summary() == compared:
            self._is_deleting = True
            self.close()
            disk.submit_drop(context.link, self._finish_deletion)

    def _finish_deletion(self, is_deleted: bool) -> None:
        self._is_deleting = self.is_finished = is_deleted
