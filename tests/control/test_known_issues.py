"""Open bugs of the configuration. The README lists them."""

import pytest

from rokstad.configuration.model import Freshness
from rokstad.configuration.node_changes import drain_node, remove_node
from rokstad.configuration.revocations import begin_revocation, confirm_revocations
from tests.support.configurations import build_configuration, converge_placement


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an earlier configuration applies after a rollback"
)
def test_nodes_do_not_answer_while_a_silent_node_may_hold_a_confirmed_change():
    # node-01 may have missed a change, and node-02 may have lost it with its disk.
    peers = {"node-01": Freshness.RECOVERED, "node-02": Freshness.UNCHECKED}
    assert build_configuration(3, 1).assess_freshness(peers) is Freshness.UNCHECKED


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="removing a cut-off node completes a revocation"
)
def test_revocation_stays_incomplete_while_a_removed_node_may_accept_the_token():
    drained = converge_placement(drain_node(build_configuration(4, 1), "node-03"))[-1]
    removed = remove_node(begin_revocation(drained, "token", "kari"), "node-03")
    confirmed = confirm_revocations(removed, removed.generation + 1, removed.voters)
    assert confirmed.incomplete_revocations
