"""An owner continues from an old checkpoint, and the records of its predecessor then return."""

import random
import re
import time
from collections import Counter
from dataclasses import replace
from itertools import pairwise

import pytest

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import Acknowledgement, Shelf
from rokstad.alarms.rules import LimitRule
from rokstad.notifications import dispatcher
from rokstad.protocol.records import Block, NewestReading
from tests.support.alarm_owner import run_owners

RULES = (LimitRule(name="high", high=10),)
CHANNELS = (WebhookChannel(name="hook", url="http://127.0.0.1/", reminder_seconds=0),)


@pytest.fixture(autouse=True)
def shrink_outbox(monkeypatch):
    monkeypatch.setattr(
        dispatcher, "WEBHOOK_POLICY", replace(dispatcher.WEBHOOK_POLICY, interval_seconds=0)
    )
    for name, value in (("PAGE_EVENT_COUNT", 2), ("RETAINED_PAGE_COUNT", 4), ("MAX_PAGE_COUNT", 6)):
        monkeypatch.setattr(f"rokstad.alarms.event_log.{name}", value)
    monkeypatch.setattr("rokstad.alarms.chunks.CHUNK_ENTRY_COUNT", 8)


async def start_owner(owner, epoch, rules=RULES):
    owner.rules, owner.channels = rules, CHANNELS
    await owner.take_over(epoch)


async def fork_owners(first, second, rules=RULES):
    await start_owner(first, 1, rules)
    await first.add_values(0, [0])
    second.copy_records(first.records)


async def merge_owners(first, second):
    first.stop_sending()
    second.rules = first.rules
    second.copy_records(first.records)
    await second.run_step()


async def acknowledge_alarms(owner, comment="inspected"):
    alarm_ids = {alarm.id for alarm in owner.worker.committer.open_alarms}
    response = Acknowledgement("kari", time.time(), comment)
    owner.worker.state.table.acknowledge_alarms(alarm_ids, response)
    await owner.run_step()


async def check_receiver(owner):
    """The webhook has every logged event, and its last event of each alarm is true."""
    logged = [event.id for event in await owner.read_log()]
    assert Counter(logged) == dict.fromkeys({event.id for event in owner.received}, 1)
    first_arrivals = {}
    for event in owner.received:
        first = first_arrivals.setdefault(event.id, event)
        assert (first.type, first.sampled_at) == (event.type, event.sampled_at)
    expected = {
        alarm.id: (alarm.is_active, alarm.occurrence_count, bool(alarm.acknowledgement))
        for alarm in owner.worker.committer.open_alarms
    }
    for events in (owner.received, first_arrivals.values()):
        assert expected == {
            alarm.id: (alarm.is_active, alarm.occurrence_count, bool(alarm.acknowledged_by))
            for alarm in {event.alarm.id: event.alarm for event in events}.values()
            if alarm.is_active or not alarm.acknowledged_by
            if not alarm.message.startswith("Continues as")
        }


@pytest.mark.parametrize("is_rule_first", [False, True])
@pytest.mark.parametrize(
    ("values", "is_acknowledged", "expected"),
    [
        ([20, 20, 20], True, (1, None, 1, True)),
        ([20, 0, 0], False, (1, 4, 1, False)),
        ([0, 20, 0], False, (1, 5, 2, False)),
        ([0, 20, 20], False, (1, None, 2, False)),
        ([0, 20, 20], True, (4, None, 1, False)),
    ],
)
def test_alarm_of_a_rule_that_the_old_disk_lacks_is_restored(
    tmp_path, is_rule_first, values, is_acknowledged, expected
):
    async def run_scenario(first, second):
        await fork_owners(first, second, ())
        first.rules = RULES
        await first.add_values(1, [20, 20])
        [original] = first.worker.committer.open_alarms
        if is_acknowledged:
            await acknowledge_alarms(first)
        await start_owner(second, 2, ())
        await second.add_values(1, [20, 20, *values])
        if is_rule_first:
            second.rules = RULES
            await second.run_step()
        await merge_owners(first, second)
        [alarm] = second.worker.committer.open_alarms
        times = alarm.started_at, alarm.cleared_at
        assert (*times, alarm.occurrence_count, bool(alarm.acknowledgement)) == expected
        assert (alarm.id == original.id) == (alarm.started_at == 1)
        await check_receiver(second)
        await second.add_values(6, [0])
        assert not any(alarm.is_active for alarm in second.worker.committer.open_alarms)

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("is_rule_first", [False, True])
@pytest.mark.parametrize("is_acknowledged", [False, True])
@pytest.mark.parametrize("first_end", [5, 8])
@pytest.mark.parametrize("second_end", [12, None])
def test_merge_replays_the_seconds_that_were_evaluated_without_the_rule(
    tmp_path, second_end, first_end, is_acknowledged, is_rule_first
):
    values = [20 * (2 <= each < first_end or 10 <= each < (second_end or 15)) for each in range(15)]

    async def run_scenario(first, second):
        await fork_owners(first, second, ())
        first.rules = RULES
        await first.add_values(1, values[1:4])
        if is_acknowledged:
            await acknowledge_alarms(first)
        await first.add_values(4, values[4:7])
        await start_owner(second, 2, ())
        await second.add_values(7, values[7:])
        if is_rule_first:
            second.rules = RULES
            await second.run_step()
        await merge_owners(first, second)
        [alarm] = second.worker.committer.open_alarms
        assert (alarm.started_at, alarm.occurrence_count) == (
            (10, 1) if is_acknowledged else (2, 2)
        )
        assert (alarm.last_raise.second, alarm.cleared_at) == (10, second_end)
        assert not alarm.acknowledgement
        await check_receiver(second)

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize(
    ("start", "is_acknowledged", "expected"),
    [
        (None, False, [(5, False, 1, False)]),
        (None, True, []),
        (5, True, [(5, True, 1, True)]),
        (9, False, [(5, True, 2, False)]),
        (9, True, [(9, True, 1, False)]),
    ],
)
def test_alarm_of_a_condition_is_restored(tmp_path, start, is_acknowledged, expected):
    async def run_scenario(first, second):
        await fork_owners(first, second)
        first.sources["duplicate_device"] = lambda _: [AlarmCondition(0, 5, "two devices")]
        await first.run_step()
        if is_acknowledged:
            await acknowledge_alarms(first)
        alarm_conditions = [AlarmCondition(0, start, "two devices")] if start else []
        second.sources["duplicate_device"] = lambda _: alarm_conditions
        await start_owner(second, 2)
        await merge_owners(first, second)
        await second.run_step()
        assert expected == [
            (each.started_at, each.is_active, each.occurrence_count, bool(each.acknowledgement))
            for each in second.worker.committer.open_alarms
        ]
        await check_receiver(second)

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("is_rule_deleted", [False, True])
def test_owner_with_an_empty_disk_restores_a_shelved_alarm_and_repeats_few_events(
    tmp_path, monkeypatch, is_rule_deleted
):
    async def run_scenario(first, second):
        await start_owner(first, 1)
        for start in range(0, 40, 2):
            await first.add_values(start, [0, 20])
        [alarm] = first.worker.committer.open_alarms
        shelf = Shelf(Acknowledgement("kari", time.time()), time.time() + 3600)
        first.worker.state.table.shelve_alarms({alarm.id}, shelf)
        await first.run_step()
        first.rules = () if is_rule_deleted else RULES
        await start_owner(second, 2, ())
        await merge_owners(first, second)
        [actual] = second.worker.committer.open_alarms
        assert (actual.id, actual.occurrence_count, actual.shelf) == (alarm.id, 20, shelf)
        assert actual.is_cancelled == is_rule_deleted != actual.is_active
        assert [event.type for event in second.received[40:]] == ["shelved"]

    monkeypatch.setattr("rokstad.node.alarms.merger._ARRIVAL_TIMEOUT_SECONDS", 0)
    run_owners(tmp_path, run_scenario)


def test_unsent_events_are_sent_and_followed_by_the_true_state(tmp_path):
    async def run_scenario(first, second):
        await fork_owners(first, second)
        first.is_sending.clear()
        await first.add_values(1, [20, 0])
        await start_owner(second, 2)
        await second.add_values(1, [20, 0, 20])
        await merge_owners(first, second)
        await check_receiver(second)
        await second.take_over(3)
        assert [event.type for event in second.received] == ["raised", "cleared", "raised"]
        assert [event.sequence for event in second.received] == [0, 1, 2]

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize(
    "is_collected_again",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, reason="an owner cannot know the id while every copy is unreachable"
            ),
        ),
    ],
)
def test_crossing_whose_start_was_corrected_is_raised_once(tmp_path, is_collected_again):
    async def run_scenario(first, second):
        await fork_owners(first, second)
        await first.add_newest_reading(4, 20)
        await first.add_values(1, [0, 20, 20, 20])
        await first.add_newest_reading(9, 20)
        await start_owner(second, 2)
        if is_collected_again:
            await second.add_values(1, [0, 20, 20, 20])
        # An owner gets the newest readings with the replicas' reports, before any repair.
        second.worker.owned.has_read_quorum = False
        second.copy_records([each for each in first.records if type(each) is NewestReading])
        await second.run_step()
        second.worker.owned.has_read_quorum = True
        await merge_owners(first, second)
        await check_receiver(second)
        assert len({event.id for event in second.received if event.type == "raised"}) == 1

    run_owners(tmp_path, run_scenario)


# 517 splits one alarm into three, and 1262 has a common event beyond the end of the own branch.
@pytest.mark.parametrize("seed", [*range(60), 517, 1262])
def test_random_branches_merge(tmp_path, seed):
    rng = random.Random(seed)
    values = [0, *(value for _ in range(14) for value in [rng.choice([0, 20])] * 3)]
    acknowledged_seconds = [0]

    async def collect_readings(owner, start, end):
        while start < end:
            stop = min(start + rng.randint(1, 6), end)
            if seed % 4 != 1 and rng.random() < 0.3:
                await owner.add_newest_reading(stop - 1, values[stop - 1])
            await owner.add_values(start, values[start:stop])
            if seed % 2 and rng.random() < 0.25:
                await acknowledge_alarms(owner, str(stop))
                acknowledged_seconds.append(stop)
            start = stop

    async def run_scenario(first, second):
        fork, outage, end = sorted(rng.sample(range(1, 35), 3))
        await start_owner(first, 1)
        await collect_readings(first, 0, fork)
        second.copy_records(first.records)
        await collect_readings(first, fork, outage)
        first.is_sending.clear()
        await collect_readings(first, outage, end)
        await start_owner(second, 2)
        start = rng.choice([fork, end])
        await collect_readings(second, start, stop := rng.randint(start, 40))
        await merge_owners(first, second)
        await check_receiver(second)
        await second.take_over(3)
        await second.add_values(stop, values[stop:])
        await check_receiver(second)
        alarms = second.worker.committer.open_alarms
        assert any(alarm.is_active for alarm in alarms) == (values[-1] > 0)
        raises = [index + 1 for index, pair in enumerate(pairwise(values)) if pair == (0, 20)]
        count = sum(alarm.occurrence_count for alarm in alarms if not alarm.acknowledgement)
        unacknowledged_count = sum(each >= max(acknowledged_seconds) for each in raises)
        # An acknowledgement does not survive the backfill of another occurrence.
        if seed % 2 == 0 or (seed % 4 == 1 and (start == fork or max(acknowledged_seconds) <= end)):
            assert count == unacknowledged_count
        assert unacknowledged_count <= count <= len(raises)

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("seed", range(25))
@pytest.mark.parametrize("old_limit", [5, 10, 90])
def test_merge_gives_exact_times_and_counts(tmp_path, old_limit, seed):
    rng, values = random.Random(seed), [0, 0, 0]
    while len(values) < 40:
        values += [20 - values[-1]] * rng.randint(4, 14)
    values, old_rules = values[:40], (LimitRule(name="high", high=old_limit),)
    fork, is_acknowledged = 3 if old_limit > 20 else rng.choice([2, 5]), rng.random() < 0.5
    # These seconds arrive after the merge, and have no transition.
    gap = next(each for each in range(rng.randint(14, 24), 40) if values[each] == values[each + 3])

    async def run_scenario(first, second):
        await start_owner(first, 1, old_rules)
        await first.add_values(0, values[:fork])
        second.copy_records(first.records)
        first.rules = RULES
        await first.add_values(fork, values[fork:7])
        if is_acknowledged:
            await acknowledge_alarms(first)
        await first.add_values(7, values[7 : gap + 1])
        await start_owner(second, 2, old_rules)
        await second.add_values(gap + 3, values[gap + 3 :])
        await merge_owners(first, second)
        await second.add_values(gap + 1, values[gap + 1 : gap + 3])
        edges = [index + 1 for index, (old, new) in enumerate(pairwise(values)) if old != new]
        starts = edges[2 * is_acknowledged :: 2]
        [alarm] = second.worker.committer.open_alarms
        actual = alarm.started_at, alarm.last_raise.second, alarm.cleared_at, alarm.occurrence_count
        assert actual == (starts[0], starts[-1], None if values[-1] else edges[-1], len(starts))
        assert not alarm.acknowledgement
        await check_receiver(second)

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_backfill_after_a_merge_ends_the_earlier_occurrence(tmp_path, is_acknowledged):
    async def run_scenario(first, second):
        await fork_owners(first, second, ())
        first.rules = RULES
        await first.add_values(1, [20, 20])
        if is_acknowledged:
            await acknowledge_alarms(first)
        await start_owner(second, 2, ())
        await second.add_values(6, [0, 0, 20, 20, 20])
        await merge_owners(first, second)
        await second.add_values(3, [20, 0, 0])
        [alarm] = second.worker.committer.open_alarms
        assert (alarm.last_raise.second, alarm.occurrence_count) == (8, 2 - is_acknowledged)
        await check_receiver(second)

    run_owners(tmp_path, run_scenario)


# Each "^" is a second beyond the limit, each "_" one inside it, and each "A" an acknowledgement.
@pytest.mark.parametrize(
    ("common", "rolled_back", "current", "expected"),
    [
        ("_", "^A__^^", "__^^A", [(4, 1, False), (8, 1, True)]),
        ("_", "^^__^^", "__^^A__^", [(1, 2, False), (13, 1, False)]),
        ("_", "^^__A", "__^^A__^^__A", []),
        ("^^", "__A^^", "__^^A", [(4, 2, False)]),
        ("^^__", "_A", "_^^", [(6, 1, False)]),
    ],
)
def test_merge_keeps_each_acknowledgement_for_its_own_occurrences(
    tmp_path, common, rolled_back, current, expected
):
    async def run_steps(owner, start, steps):
        for step in re.findall(r"A|[_^]+", steps):
            if step == "A":
                await acknowledge_alarms(owner, str(start))
            else:
                await owner.add_values(start, [20 * (each == "^") for each in step])
                start += len(step)
        return start

    async def run_scenario(first, second):
        await start_owner(first, 1)
        fork = await run_steps(first, 0, common)
        second.copy_records(first.records)
        end = await run_steps(first, fork, rolled_back)
        await start_owner(second, 2)
        await run_steps(second, end, current)
        await merge_owners(first, second)
        await second.take_over(3)
        assert expected == [
            (each.started_at, each.occurrence_count, bool(each.acknowledgement))
            for each in second.worker.committer.open_alarms
        ]
        await check_receiver(second)

    run_owners(tmp_path, run_scenario)


def test_channel_that_the_old_disk_lacks_gets_the_events_since_its_creation(tmp_path):
    async def run_scenario(owner, _):
        owner.rules = RULES
        await owner.take_over(1)
        await owner.add_values(0, [20])
        creation_time = time.time()
        await owner.add_values(1, [0])
        owner.channels, owner.channel_times = CHANNELS, {"hook": creation_time}
        await owner.run_step()
        assert [event.type for event in owner.received] == ["cleared"]

    run_owners(tmp_path, run_scenario)


def test_channel_gets_the_events_that_have_left_the_outbox(tmp_path):
    async def run_scenario(owner, _):
        await start_owner(owner, 1)
        owner.is_sending.clear()
        for second in range(0, 40, 2):
            await owner.add_values(second, [20, 0])
            if second % 14 == 0:
                await owner.take_over(2 + second)
        owner.is_sending.set()
        await owner.run_step()
        assert [event.sequence for event in owner.received] == list(range(40))

    run_owners(tmp_path, run_scenario)


def test_recurring_causes_get_new_ids_after_their_events_have_left_the_outbox(tmp_path):
    async def run_scenario(owner, _):
        await start_owner(owner, 1)
        await owner.add_values(0, [20])
        for epoch in range(2, 8):
            for limit in (11, 10, *((None, 10) if epoch > 4 else ())):
                owner.rules = (LimitRule(name="high", high=limit),) if limit else ()
                await owner.run_step()
            [alarm] = owner.worker.committer.open_alarms
            shelf = Shelf(Acknowledgement("kari", epoch), epoch + 1)
            owner.worker.state.table.shelve_alarms({alarm.id}, shelf)
            for index in range(12):
                await acknowledge_alarms(owner, str(index))
            if epoch % 2:
                await owner.take_over(epoch)
        assert len({event.id for event in owner.received}) == len(owner.received) > 90

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("seed", range(20))
def test_backlog_after_a_merge_does_not_count_a_newest_reading_again(tmp_path, seed):
    rng = random.Random(seed)
    values = [0, *(value for _ in range(12) for value in [rng.choice([0, 20])] * rng.randint(1, 4))]
    end = len(values)
    start = rng.randint(2, end // 3)

    async def run_scenario(first, second):
        await fork_owners(first, second)
        await first.add_values(1, values[1:start])
        if rng.random() < 0.5:
            second.copy_records(first.records)
        for each in sorted(rng.sample(range(start, end - 2), rng.randint(1, 5))):
            await first.add_newest_reading(each, values[each])
        await start_owner(second, 2)
        if rng.random() < 0.5:
            await second.add_values(end - 2, values[end - 2 :])
        await merge_owners(first, second)
        parts = list(pairwise(sorted({start, end, *rng.sample(range(start, end), 4)})))
        for part_start, part_end in rng.sample(parts, len(parts)):
            await second.add_values(part_start, values[part_start:part_end])
        count = sum(alarm.occurrence_count for alarm in second.worker.committer.open_alarms)
        assert count == sum(pair == (0, 20) for pair in pairwise(values))
        await check_receiver(second)

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("block_length", [2, 6])
def test_blocks_that_return_after_the_merge_are_not_counted_again(
    tmp_path, monkeypatch, block_length
):
    async def run_scenario(first, second):
        await fork_owners(first, second)
        for start in range(1, 7, block_length):
            await first.add_values(start, [20, 0] * (block_length // 2))
        await start_owner(second, 2)
        second.worker.owned.has_read_quorum = False
        second.copy_records([each for each in first.records if type(each) is not Block])
        await second.run_step()
        second.copy_records(first.records)
        await second.run_step()
        assert sum(alarm.occurrence_count for alarm in second.worker.committer.open_alarms) == 3

    for name in ("_ARRIVAL_TIMEOUT_SECONDS", "_READ_QUORUM_TIMEOUT_SECONDS"):
        monkeypatch.setattr(f"rokstad.node.alarms.merger.{name}", 0)
    run_owners(tmp_path, run_scenario)
