"""The successive epochs of a node while it is the elected owner of a link.

An election is only advice. Safety comes from the replicas' promises, so it holds even if several
nodes consider themselves elected.
"""

import math
from itertools import filterfalse

from msgspec.structs import replace

from rokstad.ownership.collector_driver import CollectorDriver
from rokstad.ownership.events import ResignationReason, ResignationRequested
from rokstad.ownership.owner import Owner
from rokstad.ownership.runtime import ShardContext
from rokstad.ownership.side_information import SideInformation, remove_editable_fields, remove_edits
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.replication import messages
from rokstad.replication.epochs import (
    admits_epoch,
    choose_epoch,
    compute_clock_number,
    select_confirmed_time,
)
from rokstad.replication.probes import OutstandingRequests
from rokstad.replication.timers import RetryTimer

# A fenced node leaves its successor at least this long to establish itself.
_FENCED_DELAY_SECONDS = 1.0
_FENCED_DELAY_WITHOUT_LEASE_SECONDS = 10.0
_RESIGNATION_TIMEOUT_SECONDS = 8.0
# The same without a quorum, while its nodes send other frames. If they are only slow, a successor
# would wait for them too, and is likely to be one of them.
_SLOW_QUORUM_TIMEOUT_SECONDS = 40.0
_STALL_TIMEOUT_SECONDS = 5.0


class Candidacy:
    """Picks an epoch, runs its `Owner`, and picks another when that one ends."""

    def __init__(
        self, context: ShardContext, config: LinkConfig, side_information: SideInformation
    ) -> None:
        self._context = context
        self._clock = context.runtime.clock
        self._config, self._side_information = config, side_information
        self._driver: CollectorDriver | None = None
        self.owner: Owner | None = None
        self._predecessor: Owner | None = None
        self._highest_epoch = NO_EPOCH
        # The link time for which an epoch was ended, until its successor gets the gateway's ticks.
        self._link_second: int | None = None
        self._fenced_time = self._stall_time = -math.inf
        self._claim_time = self._healthy_time = self._clock.now
        self._query_timer = RetryTimer(self._clock, 0.25, 1.0)
        self._queries = OutstandingRequests(context.runtime.probes)
        self._restart_query()
        self.advance_time()

    @property
    def is_steady(self) -> bool:
        """Whether the owner is established, and so has no short timeouts."""
        return self.owner is not None and self.owner.publisher.has_read_quorum

    def get_started_owner(self) -> Owner | None:
        """Return the owner if a quorum has synced its epoch."""
        return self.owner if self.owner and self.owner.publisher.is_started else None

    def apply_config(self, config: LinkConfig) -> None:
        """Follow `config`. An instrument's edit keeps the epoch, and a seal keeps the collector."""
        previous, self._config = self._config, config
        if config == previous:
            return
        if _remove_edits(config) == _remove_edits(previous):
            if self.owner:
                self.owner.publisher.set_sensors(config.sensors)
            return
        self.renew_epoch()
        if _remove_editable_fields(config) != _remove_editable_fields(previous):
            self._predecessor = None

    def close(self) -> None:
        """End the epoch, and delete the collector."""
        self.end_epoch()
        if self._driver:
            self._driver.close()

    def end_epoch(self) -> None:
        if self._driver:
            self._driver.end_epoch()
        if owner := self.get_started_owner():
            owner.publisher.end_ownership()
        self.owner = None
        self._restart_query()

    def renew_epoch(self) -> None:
        """End the epoch for a change of the configuration, and keep its collector for the next."""
        self._predecessor = self.get_started_owner() or self._predecessor
        self.end_epoch()

    def observe_promise(self, promised: Epoch) -> None:
        """End the epoch if a replica or the gateway, having promised `promised`, refuses it."""
        self._highest_epoch = max(self._highest_epoch, promised)
        if self.owner and not admits_epoch(promised, self.owner.epoch):
            self._context.runtime.counters["fenced_epochs"] += 1
            # The jitter keeps two elected nodes from fencing each other in lockstep.
            self._fenced_time = self._clock.now + self._context.runtime.rng.uniform(-0.5, 0.5)
            self.end_epoch()

    def observe_link_time(self, second: int) -> None:
        """End an epoch before its first tick, if sensors may have seen a higher one by `second`."""
        if self.owner is None:
            return
        claim_second = second - (self._clock.now - self._claim_time)
        if self.owner.driver.session:
            self._link_second = None
        # The two numbers are rounded separately, so equal times can differ by one.
        elif self._link_second is None and self.owner.epoch.number + 1 < compute_clock_number(
            claim_second
        ):
            self._link_second = second
            self.end_epoch()

    def receive_epoch_report(self, node: str, report: messages.EpochReport) -> None:
        self._queries.remove_request(node)
        if self.owner is None and report.request_id == self._request_id:
            self._reports[node] = report
            self.observe_promise(report.promised)
            if len(self._reports) == len(self._context.replica_set.nodes):
                self._claim_epoch()

    def receive_stall_report(self) -> None:
        """Resign if the gateway reaches another replica but makes no progress with this node."""
        session = self.owner.driver.session if self.owner else None
        progress_time = session.progress_time if session else self._claim_time
        # The gateway is not the cause if the owner lacks a quorum or waits for its collector.
        is_busy = self.owner is not None and self.owner.driver.is_busy
        is_explained = is_busy or self._find_fault() == "no_quorum"
        if is_explained or max(progress_time, self._claim_time) > self._stall_time:
            self._stall_time = self._clock.now
        elif self._clock.now - self._stall_time >= _STALL_TIMEOUT_SECONDS:
            self._request_resignation("gateway_unreachable")

    def advance_time(self) -> None:
        if self.owner and self.owner.driver.needs_new_epoch:
            self.end_epoch()
        if self.owner:
            self.owner.advance_time()
        elif self._context.replica_set.is_quorum(self._reports):
            self._claim_epoch()
        else:
            self._send_queries()
        reason = self._find_fault()
        if reason is None:
            self._healthy_time = self._clock.now
        elif self._clock.now - self._healthy_time >= self._get_resignation_timeout(reason):
            self._request_resignation(reason)

    def _send_queries(self) -> None:
        nodes = list(filterfalse(self._queries.is_outstanding, self._context.replica_set.nodes))
        if nodes and self._query_timer.poll_expiry():
            for node in nodes:
                self._queries.add_request(node)
                self._context.send_message(node, messages.EpochQuery(self._request_id))

    def _restart_query(self) -> None:
        self._request_id = self._context.runtime.rng.getrandbits(63)
        self._reports: dict[str, messages.EpochReport] = {}

    def _may_claim_epoch(self) -> bool:
        runtime = self._context.runtime
        fenced_seconds = self._clock.now - self._fenced_time
        if runtime.has_lease():
            return fenced_seconds >= _FENCED_DELAY_SECONDS
        # The election may be outdated, so this node takes only a link that nobody collects.
        return fenced_seconds >= _FENCED_DELAY_WITHOUT_LEASE_SECONDS and all(
            report.active_owner in (None, runtime.name) for report in self._reports.values()
        )

    def _claim_epoch(self) -> None:
        if not self._may_claim_epoch():
            self._restart_query()
            return
        runtime = self._context.runtime
        predecessor, self._predecessor = self._predecessor, None
        if predecessor and predecessor.epoch == self._highest_epoch:
            # Without the clock's bound the numbers are consecutive, so no owner is between them.
            driver, unix_time = predecessor.driver, 0.0
        else:
            if self._driver:
                self._driver.close()
            driver = CollectorDriver(self._context, self._config, self._side_information)
            confirmed_time = select_confirmed_time(
                (report.unix_second for report in self._reports.values()),
                len(self._context.replica_set.members),
            )
            self._driver, unix_time = driver, max(confirmed_time, self._link_second or 0)
        self._highest_epoch = choose_epoch(self._highest_epoch, unix_time, runtime.rng)
        self._claim_time = self._clock.now
        self._query_timer.restart_interval()
        tokens = {node: report.token for node, report in self._reports.items()}
        self.owner = Owner(self._context, driver, self._highest_epoch, tokens, self._config.sensors)

    def _find_fault(self) -> ResignationReason | None:
        owner = self.get_started_owner()
        if owner is None or not owner.driver.has_quorum:
            return "no_quorum"
        if owner.publisher.is_behind:
            return "local_replica_behind"
        return None

    def _get_resignation_timeout(self, reason: ResignationReason) -> float:
        runtime, start_time = self._context.runtime, self._clock.now - _STALL_TIMEOUT_SECONDS
        senders = [node for node, time in runtime.frame_times.items() if time > start_time]
        if reason == "no_quorum" and self._context.replica_set.is_quorum([runtime.name, *senders]):
            return _SLOW_QUORUM_TIMEOUT_SECONDS
        return _RESIGNATION_TIMEOUT_SECONDS

    def _request_resignation(self, reason: ResignationReason) -> None:
        self._claim_time = self._healthy_time = self._clock.now
        self._context.runtime.events.append(ResignationRequested(self._context.link, reason))


def _remove_edits(config: LinkConfig) -> LinkConfig:
    return replace(config, sensors=remove_edits(config.sensors))


def _remove_editable_fields(config: LinkConfig) -> LinkConfig:
    return replace(config, sensors=remove_editable_fields(config.sensors))
