"""After a rollback, an owner evaluates earlier readings than the acknowledged alarm had."""

import pytest

from tests.alarms import test_branches
from tests.alarms.test_branches import (
    RULES,
    acknowledge_alarms,
    check_receiver,
    fork_owners,
    merge_owners,
    start_owner,
)
from tests.support.alarm_owner import run_owners

shrink_outbox = test_branches.shrink_outbox


@pytest.mark.parametrize("is_rule_first", [False, True])
def test_earlier_start_of_a_merged_alarm_keeps_its_id_and_acknowledgement(tmp_path, is_rule_first):
    async def run_scenario(first, second):
        await fork_owners(first, second, ())
        await first.add_values(1, [0, 20, 20, 20])
        first.rules = RULES
        await first.run_step()
        await acknowledge_alarms(first)
        [original] = first.worker.committer.open_alarms
        await start_owner(second, 2, RULES if is_rule_first else ())
        await merge_owners(first, second)
        [alarm] = second.worker.committer.open_alarms
        assert (original.started_at, alarm.started_at, alarm.occurrence_count) == (4, 2, 1)
        assert (alarm.id, alarm.acknowledgement) == (original.id, original.acknowledgement)
        assert second.received[-1].type == "corrected"
        await check_receiver(second)

    run_owners(tmp_path, run_scenario)


def test_earlier_occurrence_that_the_operator_never_saw_needs_an_acknowledgement(tmp_path):
    async def run_scenario(first, second):
        await fork_owners(first, second)
        await first.add_values(3, [20, 20])
        await acknowledge_alarms(first)
        await start_owner(second, 2)
        await second.add_values(1, [20, 0, 20, 20])
        await merge_owners(first, second)
        await second.run_step()
        [alarm] = second.worker.committer.open_alarms
        await check_receiver(second)
        assert (alarm.occurrence_count, alarm.acknowledgement) == (2, None)

    run_owners(tmp_path, run_scenario)
