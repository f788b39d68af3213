"""Changes of the inventory during a run, and a field that already has the future devices.

`rokstad field` provisions its sensors once, so the load benchmark runs this module instead.
"""

import sys
from pathlib import Path

import msgspec

from rokstad.admin.administrator import Administrator
from rokstad.configuration import sensor_changes
from rokstad.configuration.model import Configuration
from rokstad.configuration.register import SensorFields
from rokstad.formats.scenario import load_scenario
from rokstad.processes import interrupt_on_signals
from rokstad.protocol.inventory import SensorInfo, group_by_link
from rokstad.simulation.live.provisioning import build_link_configs
from rokstad.simulation.live.workers import FieldOptions, run_links

_LINKS_PER_SOURCE, _SENSORS_PER_LINK = 40, 4
# The field derives the future devices' keys before the commands run.
INSTALLATION_ID = 1


class SensorChanges(msgspec.Struct):
    """Sensors are replaced, moved and retired at the Unix time `second`."""

    second: int
    added: list[SensorInfo]
    replaced_ids: list[str]
    moved_ids: list[str]
    retired_ids: list[str]
    destination_link: str
    links: set[str]

    def apply_to(self, configuration: Configuration) -> Configuration:
        """Return the configuration after the `change-sensors` event."""
        configuration = sensor_changes.add_sensors(
            configuration, self.added, installation_id=INSTALLATION_ID
        )
        for ids, link in (self.replaced_ids, None), (self.moved_ids, self.destination_link):
            configuration = sensor_changes.reinstall_sensors(
                configuration,
                ids,
                self.second,
                SensorFields(link=link) if link else None,
                installation_id=INSTALLATION_ID,
            )
        return sensor_changes.retire_sensors(configuration, self.retired_ids, self.second)


def plan_sensor_changes(sensors: list[SensorInfo], second: int) -> SensorChanges:
    """Give each of the first links every kind of change. Sensors move to the smallest link."""
    links = group_by_link(sensors)
    destination = min(links, key=lambda link: len(links[link]))
    sources = [link for link in links if link != destination][: 1 + len(links) // _LINKS_PER_SOURCE]
    added, *others = (
        [sensor for link in sources for sensor in links[link][offset::4][:_SENSORS_PER_LINK]]
        for offset in range(4)
    )
    ids = ([sensor.sensor_id for sensor in group] for group in others)
    return SensorChanges(second, added, *ids, destination, {destination, *sources})


def main() -> None:
    interrupt_on_signals()
    directory = Path(sys.argv[1])
    scenario = load_scenario(directory / "scenario" / "scenario.toml")
    changes = msgspec.json.decode((directory / "changes.json").read_bytes(), type=SensorChanges)
    options = FieldOptions(directory / "cluster", directory / "field", starts_now=True)
    with Administrator(options.cluster_directory) as administrator:
        configuration = changes.apply_to(administrator.fetch_configuration())
    configs = build_link_configs(scenario, configuration, options.cluster_directory)
    run_links(scenario, configs, options, lambda *_: None)


if __name__ == "__main__":
    main()
