"""A link's state follows its collector through an outage."""

from rokstad.delivery.overview import _build_link_health, _classify_link
from rokstad.delivery.times import convert_to_datetime
from rokstad.delivery.views import LinkView
from rokstad.formats.scenario import RadioOutage, RadioSettings
from tests.support.link import LINK, LinkRun, create_values

# The number of sensors.
SENSOR_COUNT = 100
# The link's target age, in seconds.
MAX_AGE = 60


def test_link_is_catching_up_until_the_backlog_of_an_outage_has_arrived():
    events = [RadioOutage(LINK, 400, 600)]
    run = LinkRun(create_values(SENSOR_COUNT, 2000), radio=RadioSettings(120), events=events)
    states = {}
    for second in range(390, 1900, 10):
        status = run.run_until(second).collector.get_status()
        view = LinkView(LINK, ["dam"], SENSOR_COUNT, "node", ["node"])
        view.time, view.health = convert_to_datetime(status.second), _build_link_health(status)
        is_missing = run.ages[:second] < 0
        view.age = int((~is_missing)[::-1].argmax(axis=0).max()) + 1
        states[second] = _classify_link(view, SENSOR_COUNT, MAX_AGE)
        if states[second] == "normal":
            assert not is_missing[: -2 * MAX_AGE].any()
        if second >= 1060 and is_missing[:-MAX_AGE].sum() > 2 * SENSOR_COUNT:
            assert states[second] == "catching_up"
    actual = [states[second] for second in (390, 900, 1100, 1890)]
    assert actual == ["normal", "radio_silent", "catching_up", "normal"]
