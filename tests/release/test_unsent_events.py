"""The events that an earlier release left unsent reach the webhook after the upgrade."""

from pathlib import Path

import pytest

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.rules import LimitRule
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState
from rokstad.protocol.records import StateRecord
from tests.release import test_released_data
from tests.release.fixture_writer import LINK, SENSORS
from tests.support.alarm_owner import run_owners

directory, store = test_released_data.directory, test_released_data.store


@pytest.mark.parametrize("release", ["a51c5a4", "0.2.0", "5d861fb"])
def test_unsent_events_survive_the_new_format_and_a_failover(tmp_path, store):
    records = store.get_summary(LINK).states
    log = LinkAlarmState(LINK, {key: record.value for key, record in records.items()}).log
    expected = [
        e.id for e in log.get_committed_events(log.unsent_ranges["hook"][0][0]) if not e.is_silent
    ]
    epoch = max(record.revision[0] for record in records.values())

    async def run_scenario(owner, _):
        owner.sensors = SENSORS
        owner.channels = (WebhookChannel(name="hook", url="http://127.0.0.1/", reminder_seconds=0),)
        owner.copy_records(list(records.values()))
        owner.is_sending.clear()
        await owner.take_over(epoch + 1)
        await owner.take_over(epoch + 2)
        owner.is_sending.set()
        await owner.run_step()
        received = [event for event in owner.received if event.id in expected]
        assert sorted(event.id for event in received) == sorted(expected) != []
        for alarm_id in {event.alarm.id for event in received}:
            ids = [event.id for event in received if event.alarm.id == alarm_id]
            assert ids == sorted(ids, key=expected.index)


def test_refused_and_deferred_events_of_5d861fb_are_sent_and_leave_the_true_state(tmp_path):
    """That release's notifier wrote the checkpoint, while its webhook refused `raised` of s0 to s3.

    It had moved two of them to `spilled_ranges`, and had sent `cleared` of s0 and s3. Event 7 was
    committed last. The SMTP server had deferred one recipient from event 0.
    """
    checkpoint = (Path(__file__).parent / "alarm-checkpoint-5d861fb.bin").read_bytes()
    log = LinkAlarmState("link", {CHECKPOINT_KEY: checkpoint}).log
    assert log.count_unsent_entries("mail") == 1
    assert log.unsent_ranges["mail c@example.org"] == [(0, 7)]

    async def run_scenario(owner, _):
        owner.rules = (LimitRule(name="limit", high=10, high_high=20),)
        owner.channels = (WebhookChannel(name="hook", url="http://127.0.0.1/", reminder_seconds=0),)
        owner.copy_records([StateRecord(CHECKPOINT_KEY, (1, 0), checkpoint)])
        owner.is_sending.clear()
        await owner.take_over(2)
        await owner.take_over(3)
        owner.is_sending.set()
        await owner.run_step()
        assert [(each.type, each.alarm.sensor_id) for each in owner.received] == [
            *(("raised", f"s{address}") for address in (0, 1, 2, 3, 5)),
            ("cleared", "s0"),
            ("cleared", "s3"),
        ]
        is_copy = [each.id.endswith("-after-upgrade") for each in owner.received]
        assert is_copy == [False] * 5 + [True] * 2

    run_owners(tmp_path, run_scenario, 6)
