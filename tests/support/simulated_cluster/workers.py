"""Worker processes as `CollectorHost` objects that answer after a delay in virtual time."""

from functools import partial

from rokstad.ownership import worker_messages as messages
from rokstad.ownership.collector_host import CollectorHost
from rokstad.ownership.workers import WorkerPool
from tests.support.simulated_cluster.scheduler import Process

# A grant has three bytes, and takes as long to plan as its answer of 30 takes to decode.
_BEACON_COST_FACTOR = 10


class WorkerCrash(BaseException):
    """A collector raises this to end its worker, as a segmentation fault would."""


class WorkerHang(BaseException):
    """A collector raises this to block its worker, as an endless loop would."""


class SimulatedWorkers:
    """The workers of `node`.

    A fit takes `fit_seconds`, and a tick takes `byte_seconds` per byte of its packets.
    """

    def __init__(self, node: Process) -> None:
        self._node = node
        self.fit_seconds = self.byte_seconds = 0.0
        self.busy_seconds = 0.0

    def attach_pool(self, pool: WorkerPool) -> None:
        """Serve the pool of a new node process."""
        self.pool = pool
        self.hosts: dict[int, CollectorHost] = {}
        self._blocked_object_ids: dict[int, int] = {}
        self._idle_times: dict[int, float] = {}

    def flush_output(self) -> None:
        for worker_id, frame in self.pool.drain_frames():
            if worker_id not in self._blocked_object_ids:
                self._answer_frame(worker_id, frame)
        for worker_id in self.pool.drain_stopped_ids():
            self._end_worker(worker_id)

    def _answer_frame(self, worker_id: int, frame: bytes) -> None:
        if worker_id not in self.hosts:
            self.hosts[worker_id] = CollectorHost(
                report_object=partial(setattr, self, "_object_id"),
                read_time=lambda: self.busy_seconds,
            )
        requests, ticks = messages.ROUND_DECODER.decode(frame)
        answers = []
        try:
            results = self.hosts[worker_id].execute_round(frame)
            for request, (result, _) in zip([*requests, *ticks], results, strict=True):
                seconds = self._compute_cost(request, result)
                self.busy_seconds += seconds
                if seconds or not answers:
                    answers.append((seconds, []))
                answers[-1][1].append(result)
        except (WorkerCrash, WorkerHang) as fault:
            self._blocked_object_ids[worker_id] = self._object_id
            if isinstance(fault, WorkerCrash):
                self._end_worker(worker_id)
            return
        for seconds, results in answers:
            answer = messages.ENCODER.encode(results)
            self._queue_output(
                worker_id, seconds, partial(self.pool.receive_frame, worker_id, answer)
            )

    def _compute_cost(self, request, result) -> float:
        if not isinstance(request, messages.LinkTick):
            return self.fit_seconds * isinstance(request[1], messages.FitHistory)
        if not self.byte_seconds:
            return 0.0
        beacons = messages.RESULT_DECODER.decode(result).beacons[:1]
        packets = [*request.tick.arrivals, *beacons * _BEACON_COST_FACTOR]
        return self.byte_seconds * sum(len(packet.payload) for packet in packets)

    def _end_worker(self, worker_id: int) -> None:
        self.hosts.pop(worker_id, None)
        object_id = self._blocked_object_ids.get(worker_id, 0)
        self._queue_output(worker_id, 0.0, partial(self.pool.handle_exit, worker_id, object_id))

    def _queue_output(self, worker_id: int, seconds: float, action) -> None:
        scheduler = self._node.scheduler
        time = max(scheduler.now, self._idle_times.get(worker_id, 0.0)) + seconds + 0.0001
        self._idle_times[worker_id] = time
        scheduler.call_later(time - scheduler.now, partial(self._apply_output, self.pool, action))

    def _apply_output(self, pool: WorkerPool, action) -> None:
        if pool is self.pool:
            self._node.apply_input(action)
