"""A sensor with a weak radio path is named, with a bounded number of metric series."""

from rokstad.collector.status import SensorStatus
from rokstad.delivery.messages import LinkReport
from rokstad.delivery.radio_paths import WeakSensor, summarize_paths
from rokstad.node.metrics import _collect_links
from rokstad.protocol.inventory import SensorInfo


def summarize_losses(losses, addresses=None, has_weak_path=True):
    indices = range(len(losses))
    sensors = [SensorInfo(f"s{index}", "dam", "link", "strain", address=index) for index in indices]
    statuses = [
        SensorStatus("syndrome", None, None, False, loss=loss, has_weak_path=has_weak_path)
        for loss in losses
    ]
    return summarize_paths(sensors, statuses, addresses or indices)


def test_sensor_is_weak_relative_to_its_link():
    assert summarize_losses([0.05, 0.6, None, 0.2, 0.0]).weak_sensors == [WeakSensor("s1", 0.6)]
    outage = summarize_losses([0.9, 1.0, 0.95])
    assert (outage.weak_count, outage.max_loss) == (0, 1.0)
    assert summarize_losses([None]).max_loss is None


def test_loss_of_a_few_slots_is_no_weak_path():
    assert summarize_losses([0.05, 0.6, 0.0], has_weak_path=False).weak_count == 0


def test_summary_of_some_addresses_says_nothing_about_the_others():
    summary = summarize_losses([0.05, 0.6, 0.0], {0, 2})
    assert (summary.max_loss, summary.weak_count, summary.weak_sensors) == (0.05, 0, [])


def test_metrics_count_all_weak_sensors_and_name_the_five_worst():
    paths = summarize_losses([0.05] * 200 + [0.5 + index / 200 for index in range(100)])
    report = LinkReport(1, True, None, None, None, None, paths=paths)
    samples = {family.name: family.samples for family in _collect_links({"link": report})}
    assert samples["rokstad_link_weak_sensors"][0].value == 100
    named = [sample.labels["sensor"] for sample in samples["rokstad_weak_sensor_loss_ratio"]]
    assert named == ["s299", "s298", "s297", "s296", "s295"]
