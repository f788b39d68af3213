"""The events that an earlier release left unsent reach the webhook after the upgrade."""

import pytest

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.state import LinkAlarmState
from tests.release import test_released_data
from tests.release.fixture_writer import LINK, SENSORS
from tests.support.alarm_owner import run_owners

directory, store = test_released_data.directory, test_released_data.store


@pytest.mark.parametrize("release", ["a51c5a4", "0.2.0"])
def test_unsent_events_survive_the_new_format_and_a_failover(tmp_path, store):
    records = store.get_summary(LINK).states
    log = LinkAlarmState(LINK, {key: record.value for key, record in records.items()}).log
    expected = [e.id for e in log.get_committed_events(log.cursors["hook"]) if not e.is_silent]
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
        assert [event.id for event in owner.received[: len(expected)]] == expected != []

    run_owners(tmp_path, run_scenario)
