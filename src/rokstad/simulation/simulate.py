"""Runs a scenario from a cold start until every reading is acknowledged, and writes its files."""

import hashlib
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import Any

from rokstad.alarms.rules import Rule
from rokstad.collector.link import Step
from rokstad.errors import RokstadError
from rokstad.formats.scenario import Scenario, WeakPath
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.link import DEFAULT_MAX_AGE, MICROSECONDS, LinkConfig
from rokstad.simulation.alarm_log import LocalAlarms, write_alarm_events
from rokstad.simulation.backhaul import BackhaulSettings, DamSite
from rokstad.simulation.drift_log import DriftLog
from rokstad.simulation.field import create_field
from rokstad.simulation.outages import OutageSchedule
from rokstad.simulation.outputs import SCHEMAS, RunWriter
from rokstad.simulation.runner import create_local_links
from rokstad.simulation.summary import RunSummary
from rokstad.simulation.verification_times import VerificationTimes

# Each link's progress is checked at this interval after the last outage or reboot.
_PROGRESS_SECONDS = 24 * 3600
# A run fails if a link delivers less than this share of the readings of such an interval.
_MIN_PROGRESS_SHARE = 0.01
_DEFAULT_BACKHAUL = BackhaulSettings()


class _ProgressCheck:
    """Ends a run whose radio passes so few packets that it would practically never finish."""

    def __init__(self, scenario: Scenario) -> None:
        events = [event for event in scenario.events if not isinstance(event, WeakPath)]
        last_end = max((event.start + event.duration for event in events), default=0)
        self._start = scenario.start + last_end
        self._reading_counts: Counter[str] = Counter()

    def add_readings(self, link: str, count: int) -> None:
        self._reading_counts[link] += count

    def check_link(self, config: LinkConfig, second: int) -> None:
        if second <= self._start or (second - self._start) % _PROGRESS_SECONDS:
            return
        count = self._reading_counts.pop(config.link, 0)
        if count < _MIN_PROGRESS_SHARE * _PROGRESS_SECONDS * len(config.sensors):
            raise RokstadError(
                f"link {config.link!r} delivered only {count:,} readings in {_PROGRESS_SECONDS} s; "
                "its radio cannot carry its sensors"
            )


def build_link_configs(scenario: Scenario, max_age: int) -> dict[str, LinkConfig]:
    """Return what the collector knows of `scenario`. Keys follow from the seed, to repeat runs."""
    master_key = hashlib.sha256(f"simulation/{scenario.seed}".encode()).digest()
    return {
        link: LinkConfig(link, sensors, master_key, scenario.radio.budget, max_age)
        for link, sensors in group_by_link(scenario.sensors).items()
    }


def simulate_scenario(
    scenario: Scenario,
    output_directory: Path,
    *,
    max_age: int = DEFAULT_MAX_AGE,
    has_side_information: bool = True,
    has_edges: bool = True,
    backhaul: BackhaulSettings = _DEFAULT_BACKHAUL,
    rules: Sequence[Rule] = (),
    report_progress: Callable[[int], None] = lambda reading_count: None,
) -> dict[str, Any]:
    """Write the run's files and return its summary. `report_progress` gets each delivered count.

    Alarms are evaluated only if there are `rules`. Only a dam with a `backhaul_outage` has
    gateways, a `backhaul` and, if `has_edges`, an edge collector.
    """
    configs = build_link_configs(scenario, max_age)
    links = create_local_links(configs, scenario.start, has_side_information=has_side_information)
    alarms = {link: LocalAlarms(links[link], configs[link], rules) for link in links if rules}
    fields = {link: create_field(scenario, config) for link, config in configs.items()}
    summary, drift = (
        RunSummary(max_age, scenario.sensors),
        DriftLog(group_by_link(scenario.sensors)),
    )
    progress = _ProgressCheck(scenario)
    verification_times = VerificationTimes()
    schedule = OutageSchedule(scenario)
    create_site = partial(
        DamSite, schedule=schedule, start=scenario.start, has_edge=has_edges, settings=backhaul
    )
    with ExitStack() as stack:
        writer = stack.enter_context(RunWriter(output_directory, list(SCHEMAS), verification_times))
        sites = [
            stack.enter_context(closing(create_site({link: links[link] for link in dam_links})))
            for dam_links in schedule.group_links(configs).values()
        ]
        second = scenario.start
        while fields:
            second, steps = second + 1, dict[str, Step]()
            arrivals = {link: field.run_second() for link, field in fields.items()}
            for site in sites:
                steps |= site.advance(second, arrivals)
            for link, field in list(fields.items()):
                if field.radio.violations:
                    raise RokstadError(
                        f"link {link!r} exceeded the radio's {', '.join(field.radio.violations)} "
                        f"in second {field.second - 1 - scenario.start}"
                    )
                step = steps.get(link) or links[link].advance(second, arrivals[link])
                verification_times.add_records(
                    field.config.sensors, step.records, field.second * MICROSECONDS
                )
                writer.write_envelopes(field.config, step.records, field.second * MICROSECONDS)
                for beacon in step.beacons:
                    field.transmit_beacon(beacon)
                for readings in links[link].poll_readings() if step.records else ():
                    writer.write_readings(readings, field.second * MICROSECONDS)
                    summary.add_readings(link, readings, field.second * MICROSECONDS)
                    report_progress(readings.num_rows)
                    progress.add_readings(link, readings.num_rows)
                is_uploading = any(site.is_uploading(link) for site in sites)
                drift.add_records(
                    link, second - scenario.start, step.records, is_uploading=is_uploading
                )
                log = field.drain_log()
                writer.write_log(field.config, log)
                summary.add_log(field.config, log)
                if rules:
                    alarms[link].add_records(
                        field.second, step.records, drift.alarm_conditions[link]
                    )
                if log.acknowledgements and field.is_finished:
                    del fields[link]
                else:
                    progress.check_link(field.config, field.second)
        counters = {link: local.sum_counters() for link, local in links.items()}
        for site in sites:
            for link in site.gateways:
                counters[link] += site.count_edge_events(link)
        document = {**summary.build_document(counters), **drift.build_document()}
        writer.write_summary(document)
    write_alarm_events(alarms.values(), output_directory)
    return document
