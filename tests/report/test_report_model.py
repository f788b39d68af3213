"""The limits in force, the alarms and the account of seconds, from which a report is made."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest

from rokstad.alarms.rule_edits import list_rule_actions
from rokstad.alarms.rules import LimitRule, NoDataRule
from rokstad.alarms.triggers import TriggerResolver
from rokstad.alarms.views import EventList, create_action_view
from rokstad.delivery.times import convert_optional_second, convert_to_datetime
from rokstad.protocol.inventory import SensorInfo
from rokstad.web.report.alarm_history import AlarmHistory
from rokstad.web.report.limit_history import LimitSpan, list_limit_spans
from rokstad.web.report.readings import Aggregate, SpanReadings, compute_completeness

PERIOD = (100, 200)
SENSORS = [
    SensorInfo("a", "dam", "link", "strain", valid_until=150),
    SensorInfo("a", "dam", "link", "strain", address=2, valid_from=150),
    SensorInfo("b", "dam", "link", "seepage", address=1),
]
SCOPES = {"fleet": {}, "kind": {"kind": "strain"}, "sensor": {"sensor": "b"}}


def get_values(triggers):
    return {name: triggers[name].limit for name in ("low", "high") if name in triggers}


@pytest.mark.parametrize("seed", range(20))
def test_spans_have_the_limits_in_force_in_each_installed_second(seed):
    generator, rules, actions, expected = random.Random(seed), [], [], []
    for second in range(50, 250):
        while generator.random() < 0.15:
            name = generator.choice(list(SCOPES))
            fields = {"name": name, **SCOPES[name]}
            choices = [
                [],
                [NoDataRule(**fields)],
                [LimitRule(**fields, low=-generator.randint(1, 3))],
                [LimitRule(**fields, high=generator.choice([1, 2, "off"]))],
            ]
            edited = [rule for rule in rules if rule.name != name] + generator.choice(choices)
            now = second - 0.9 + len(actions) / 1000
            actions += map(create_action_view, list_rule_actions(rules, edited, "kari", now=now))
            rules = edited
        if PERIOD[0] <= second < PERIOD[1]:
            expected += [
                (sensor.address, second, get_values(TriggerResolver(rules).get_triggers(sensor)))
                for sensor in (SENSORS[second >= 150], SENSORS[2])
            ]
    logged = [action for action in actions if action.recorded_at.timestamp() >= PERIOD[0]]
    actual = [
        (span.sensor.address, second, get_values(span.limits))
        for span in list_limit_spans(SENSORS, PERIOD, rules, logged)
        for second in range(span.start, span.end)
    ]
    assert sorted(actual) == sorted(expected)


def test_completeness_gives_every_second_of_the_period_one_state():
    aggregate = Aggregate(
        ok_count=10, invalid_count=3, no_reading_count=4, undecoded_count=5, lost_count=6
    )
    readings = [
        SpanReadings(LimitSpan(SENSORS[0], 100, 110, {}), Aggregate(), (115, 140)),
        SpanReadings(LimitSpan(SENSORS[0], 110, 150, {}), aggregate, (115, 140)),
        SpanReadings(LimitSpan(SENSORS[1], 150, 200, {}), Aggregate(), (180, 0)),
    ]
    old, new = compute_completeness(readings, PERIOD, due_end=200)
    assert old.seconds == {
        "before_series": 15,
        "valid": 7,
        "invalid": 3,
        "no_reading": 4,
        "undecoded": 5,
        "lost": 6,
        "not_received": 10,
        "not_installed": 50,
    }
    assert new.seconds == {"not_installed": 50, "not_received": 50}
    assert (old.missing_count, new.missing_count) == (28, 50)
    old, new = compute_completeness(readings, PERIOD, due_end=143)
    assert (old.seconds["not_received"], old.seconds["not_due"], old.missing_count) == (3, 7, 21)
    assert (new.seconds["not_due"], new.expected_count, new.missing_count) == (50, 0, 0)


def test_history_has_the_newest_state_of_each_alarm_that_overlaps_the_period():
    def create_alarm(alarm_id, start, end=None):
        return SimpleNamespace(
            id=alarm_id,
            started_at=convert_to_datetime(start),
            cleared_at=convert_optional_second(end),
            acknowledged_at=None,
        )

    ranges = {"before": (10, 100), "across": (20, 300), "inside": (120, 130), "after": (200, 210)}
    history = AlarmHistory(PERIOD)
    history.add_open_alarms([create_alarm("unchanged", 5)])
    for alarm_id, (start, end) in ranges.items():
        for sequence, cleared_at in ((2, end), (1, None)):
            alarm, time = create_alarm(alarm_id, start, cleared_at), convert_to_datetime(400)
            event = SimpleNamespace(alarm=alarm, recorded_at=time, sequence=sequence, user=None)
            history.add_page(EventList([event]))
    assert history.list_alarms() == [
        create_alarm("unchanged", 5),
        create_alarm("across", 20, 300),
        create_alarm("inside", 120, 130),
    ]


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ({"ok_count": 10, "no_reading_count": 90}, {}),
        ({"ok_count": 7, "no_reading_count": 93}, {"no_reading": 3}),
        ({"ok_count": 9, "no_reading_count": 89, "lost_count": 2}, {"lost": 1}),
        ({"ok_count": 10, "no_reading_count": 88, "undecoded_count": 2}, {}),
        ({"ok_count": 5, "no_reading_count": 36}, {"not_received": 5}),
    ],
)
def test_only_the_due_samples_of_a_slow_sensor_can_be_missing(counts, expected):
    sensor = SensorInfo("slow", "dam", "link", "strain", interval_seconds=10)
    readings = SpanReadings(LimitSpan(sensor, *PERIOD, {}), Aggregate(**counts), (100, 141))
    [row] = compute_completeness([readings], PERIOD, due_end=200)
    assert row.seconds == Counter(valid=counts["ok_count"], between_samples=90, **expected)
    assert (row.expected_count, row.missing_count) == (10, sum(expected.values()))
