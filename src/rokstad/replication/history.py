"""Loading of a link's recent blocks, with which a new owner trains its predictor."""

from rokstad.configuration.replica_set import ReplicaSet
from rokstad.protocol.records import Block, LinkSummary
from rokstad.replication import messages
from rokstad.replication.coverage import list_sensor_ranges
from rokstad.replication.probes import OutstandingRequests
from rokstad.replication.runtime import Runtime
from rokstad.replication.timers import RetryTimer
from rokstad.storage.coverage import Coverage, subtract_coverage
from rokstad.storage.summary import merge_records

# A cold model delays a dense link for minutes, so a load that makes progress has no time limit.
_IDLE_TIMEOUT_SECONDS = 10.0
# The initial timeout for a source's reply.
_MIN_SOURCE_TIMEOUT_SECONDS = 0.75
# The limit of that timeout's backoff.
_MAX_SOURCE_TIMEOUT_SECONDS = 1.5


class HistoryLoad:
    """Reads `requested` until a recovered replica, or else a quorum, has no more of it."""

    def __init__(
        self,
        runtime: Runtime,
        link: str,
        requested: Coverage,
        replica_set: ReplicaSet,
        owner: str | None,
    ) -> None:
        self._runtime = runtime
        self._link = link
        self._remaining = requested
        self._replica_set = replica_set
        self._sources = sorted(
            replica_set.nodes, key=lambda node: (node != runtime.name, node != owner)
        )
        self._request_id = runtime.rng.getrandbits(63)
        self._progress_time = runtime.clock.now
        self._source_timer = RetryTimer(
            runtime.clock, _MIN_SOURCE_TIMEOUT_SECONDS, _MAX_SOURCE_TIMEOUT_SECONDS
        )
        self._requests = OutstandingRequests(runtime.bulk_probes)
        self.blocks: list[Block] = []
        self._request_batch()

    @property
    def idle_seconds(self) -> float:
        """The time since the last useful reply."""
        return self._runtime.clock.now - self._progress_time

    @property
    def is_finished(self) -> bool:
        return not self._remaining or self.idle_seconds >= _IDLE_TIMEOUT_SECONDS

    def advance_time(self) -> None:
        has_idle_source = bool(self._list_idle_sources())
        if has_idle_source and self._source_timer.poll_expiry():
            self._sources.append(self._sources.pop(0))
            self._request_batch()

    def receive_blocks(self, source: str, reply: messages.BlockReply) -> None:
        if reply.request_id != self._request_id or source not in self._sources:
            return
        self._requests.remove_request(source)
        received = LinkSummary()
        merge_records(received, reply.blocks)
        remaining = subtract_coverage(self._remaining, received.covered)
        if reply.blocks and remaining == self._remaining:
            return
        self._progress_time = self._runtime.clock.now
        self._sources.remove(source)
        exhausted = set(self._replica_set.nodes).difference(self._sources)
        if reply.blocks:
            self._sources.insert(0, source)
            self._remaining = remaining
            self.blocks += reply.blocks
        elif reply.is_recovered or self._replica_set.is_quorum(exhausted):
            self._remaining = {}
        self._request_batch()

    def _list_idle_sources(self) -> list[str]:
        return [each for each in self._sources if not self._requests.is_outstanding(each)]

    def _request_batch(self) -> None:
        if self.is_finished or not (sources := self._list_idle_sources()):
            return
        self._requests.add_request(sources[0])
        self._source_timer.restart_interval()
        ranges = list_sensor_ranges(self._remaining)[: messages.MAX_REQUEST_RANGES]
        request = messages.BlockRequest(self._request_id, ranges, is_history=True)
        self._runtime.send_message(sources[0], self._link, request)
