"""A departure stays on the link that its sensor has left."""

from rokstad.delivery.messages import SensorReport
from rokstad.delivery.overview import build_sensor_list
from tests.support.delivery import create_sensor


def test_moved_sensor_is_drifting_while_its_former_link_has_the_departure():
    sensors = [
        create_sensor("weir", "x", 0, valid_until=9),
        create_sensor("weir", "y", 0, valid_from=9),
    ]
    reports = {
        link: {
            0: SensorReport(None, 0, 0, is_drifting=link == "x", drift_score=None, is_weak=False)
        }
        for link in "xy"
    }
    assert build_sensor_list(sensors, reports, 60).sensors[0].is_drifting
