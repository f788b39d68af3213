"""Gives a scenario's simulated sensors the addresses and keys that a cluster expects."""

from collections.abc import Collection
from pathlib import Path

from rokstad.configuration.model import Configuration
from rokstad.context.settings import SENSOR_DIRECTORY, read_radio_key
from rokstad.errors import InvalidInputError
from rokstad.formats.scenario import Scenario
from rokstad.protocol.inventory import is_radio_link
from rokstad.protocol.link import LinkConfig


def build_link_configs(
    scenario: Scenario, configuration: Configuration, directory: Path, links: Collection[str] = ()
) -> dict[str, LinkConfig]:
    """Provision `links`, by default all of the scenario's, as the cluster has configured them."""
    scenario_ids = {sensor.sensor_id for sensor in scenario.sensors}
    scenario_links = {
        link: None
        for link, sensors in configuration.links.items()
        if is_radio_link(link) and any(sensor.sensor_id in scenario_ids for sensor in sensors)
    }
    for link in links:
        if link not in scenario_links:
            raise InvalidInputError(
                f"--links: {link!r} is not in both the scenario and the cluster"
            )
    selected = links or scenario_links
    cluster_ids = {sensor.sensor_id for link in selected for sensor in configuration.links[link]}
    if missing := cluster_ids - scenario_ids:
        raise InvalidInputError(f"{scenario.path}: lacks the cluster's sensor_id {min(missing)!r}")
    if not links and (unknown := scenario_ids - cluster_ids):
        raise InvalidInputError(
            f"{scenario.path}: sensor_id {min(unknown)!r} is not in the cluster"
        )
    radio_key, budget = read_radio_key(directory / SENSOR_DIRECTORY), scenario.radio.budget
    return {link: configuration.build_link_config(link, radio_key, budget) for link in selected}
