"""The listing of a sensor before and after a scheduled move."""

import pytest

from rokstad.delivery.messages import SensorReport
from rokstad.delivery.overview import build_sensor_list
from tests.support.delivery import create_sensor


@pytest.mark.parametrize("available_links", ["x", "xy"])
@pytest.mark.parametrize(("second", "expected"), [(500, ("x", 0.05)), (1000, ("y", 0.5))])
def test_listing_describes_the_installation_in_service(available_links, second, expected):
    sensors = [
        create_sensor("weir", "x", 0, error_bound=0.05, valid_until=1000),
        create_sensor("weir", "y", 0, error_bound=0.5, valid_from=1000),
    ]
    fields = {"is_drifting": False, "drift_score": None, "is_weak": False, "link_second": second}
    reports = {
        link: {0: SensorReport(None, 0, 0 if link == "x" else None, **fields)}
        for link in available_links
    }
    [view] = build_sensor_list(sensors, reports, 60).sensors
    assert (view.link, view.error_bound) == expected and view.retired_at is None
