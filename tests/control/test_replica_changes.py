"""A batch of completed replica set changes may contain stale reports."""

import msgspec
from msgspec.structs import replace

from rokstad.configuration.replica_moves import complete_changes
from rokstad.configuration.replica_set import ChangeReady, ReplicaSet
from tests.control.test_election import CONFIGURATION


def test_report_from_before_an_abort_does_not_complete_the_repeated_change() -> None:
    first = ReplicaSet(("a", "b", "c")).begin_change(joining="d", leaving="a")
    repeated = first.abort_change().begin_change(joining="d", leaving="a")
    configuration = replace(CONFIGURATION, placements={"ready": first, "repeated": repeated})
    reports = [ChangeReady(link, first) for link in ("ready", "repeated", "removed")]
    changes = msgspec.msgpack.decode(msgspec.msgpack.encode(reports), type=set[ChangeReady])

    placements = complete_changes(changes, configuration).placements

    assert placements == {"ready": first.complete_change(), "repeated": repeated}
