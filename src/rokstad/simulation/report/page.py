"""Rendering of `report.html`, which embeds its chart library and loads nothing."""

import html
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import jinja2
import numpy as np
from plotly.offline import get_plotlyjs

from rokstad.formats.scenario import Scenario, read_row_interval
from rokstad.simulation.report.baseline import estimate_uplink_bits, sample_blocks
from rokstad.simulation.report.findings import BACKFILL_BUDGET_SHARE, LinkFinding, assess_links
from rokstad.simulation.report.timeline import Timeline, read_timeline

REPORT_FILE = "report.html"

_PLOTTED_LINKS = 8
_LISTED_ROWS = 200


def write_report(
    scenario: Scenario,
    output_directory: Path,
    summary: dict[str, Any],
    *,
    has_side_information: bool = True,
    comparison: Mapping[str, Any] | None = None,
) -> Path:
    """Write the report of a finished run, and return its path.

    `comparison` is the summary of the same scenario without side information. If it is None,
    that run's bits are estimated, unless there are slow instruments.
    """
    timeline = read_timeline(scenario, output_directory, summary["max_age"])
    findings = assess_links(scenario, summary, timeline)
    baseline_bits = None
    if comparison is not None:
        baseline_bits = comparison["bits_per_reading"]
    elif has_side_information and all(sensor.interval_seconds == 1 for sensor in scenario.sensors):
        blocks = sample_blocks(scenario, summary["max_age"])
        beacon_bits = summary["bits_per_reading_by_purpose"]["beacon"]
        baseline_bits = estimate_uplink_bits(blocks, scenario.radio) + beacon_bits
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("rokstad.simulation.report", "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
    )
    environment.filters |= {"duration": format_duration, "percent": _format_percent}
    page = environment.get_template("template.html").render(
        name=scenario.path.resolve().parent.name,
        scenario=scenario,
        row_interval=read_row_interval(scenario),
        summary=summary,
        findings=findings,
        recoveries=timeline.recoveries,
        missing_fraction=timeline.missing_counts.sum() / max(timeline.reading_counts.sum(), 1),
        baseline_bits=baseline_bits,
        comparison=comparison,
        backfill_share=BACKFILL_BUDGET_SHARE,
        listed_rows=_LISTED_ROWS,
        chart_data=_build_chart_data(summary, timeline, findings[:_PLOTTED_LINKS]),
        plotly_script=get_plotlyjs(),
    )
    path = output_directory / REPORT_FILE
    path.write_text(page, encoding="utf-8", errors="replace")
    return path


def _build_chart_data(
    summary: dict[str, Any], timeline: Timeline, findings: list[LinkFinding]
) -> dict[str, Any]:
    purposes = sorted(summary["bits_per_reading_by_purpose"].items(), key=lambda item: item[1])
    return {
        "maxAge": summary["max_age"],
        "minutes": (np.arange(timeline.max_ages.shape[1]) * timeline.bin_seconds / 60).tolist(),
        "purposes": [(name.replace("_", " "), bits) for name, bits in purposes if bits],
        "links": [
            {
                # Plotly interprets HTML tags in trace names.
                "name": html.escape(timeline.links[index], quote=False),
                "budgetUsed": timeline.budget_used[index].round(3).tolist(),
                "maxAges": timeline.max_ages[index].tolist(),
            }
            for index in (timeline.links.index(finding.link) for finding in findings)
        ],
    }


def format_duration(seconds: float) -> str:
    """Return `seconds` in seconds, minutes or hours."""
    if seconds < 600:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"


def _format_percent(fraction: float | None) -> str:
    return "n/a" if fraction is None else f"{fraction:.1%}"
