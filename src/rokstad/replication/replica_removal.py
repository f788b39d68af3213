"""Deletion of a link from a node that has left its replica set."""

from rokstad.replication import messages
from rokstad.replication.coverage import find_missing_metadata, lacks_payloads
from rokstad.replication.runtime import LinkContext
from rokstad.replication.timers import RetryTimer


class ReplicaRemoval:
    """Has the members merge from this node, and deletes the link once a recovered quorum has."""

    def __init__(self, context: LinkContext) -> None:
        self._context = context
        self._timer = RetryTimer(context.runtime.clock, 0.5, 4.0)
        self._request_id = 0
        self._complete_members: set[str] = set()
        self._is_deleting = False
        self.is_finished = False

    def advance_time(self) -> None:
        if not self._is_deleting and self._timer.poll_expiry():
            self._request_id = self._context.runtime.rng.getrandbits(63)
            self._complete_members.clear()
            self._context.broadcast_message(messages.SummaryRequest(self._request_id, False, {}))

    def receive_summary(self, member: str, reply: messages.SummaryReply) -> None:
        if reply.incarnation != self._request_id or self._is_deleting:
            return
        context, disk = self._context, self._context.runtime.disk
        if disk.has_pending_write(context.link):
            # The local summary lacks these records, and a queued write would run after the drop.
            return
        local = context.get_local_summary()
        if lacks_payloads(reply.summary, local) or find_missing_metadata(reply.summary, local):
            context.send_message(member, messages.RepairHint([context.runtime.name]))
        elif reply.is_recovered and not context.may_join:
            self._complete_members.add(member)
            if context.replica_set.is_quorum(self._complete_members):
                self._is_deleting = True
                disk.submit_drop(context.link, self._finish_deletion)

    def _finish_deletion(self, is_deleted: bool) -> None:
        self._is_deleting = self.is_finished = is_deleted
