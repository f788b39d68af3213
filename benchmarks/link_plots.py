"""Plot the throughput and age along each sweep of `link_sweep.py --output`, a line per file.

python -m benchmarks.link_plots 0.2.0.jsonl 0.1.0.jsonl --output docs/images/link-sweeps.svg
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from benchmarks.links.cases import SWEEPS
from benchmarks.links.runs import Result

# The axis label of each plotted figure, and the function that selects the worst seed.
FIGURES = {"throughput": ("Readings delivered per s", min), "p99_age": ("p99 age, s", max)}


def plot_line(axes: Axes, results: list[Result], sweep: str, figure: str, label: str) -> None:
    """Plot the worst seed of each point. A cross marks a run that did not finish."""
    runs_by_value = defaultdict(list)
    for result in results:
        if result["sweep"] == sweep and figure in result["run"]:
            runs_by_value[result["case"][SWEEPS[sweep][0]]].append(result["run"])
    select_worst = FIGURES[figure][1]
    x = np.array(sorted(runs_by_value))
    runs = [select_worst(runs_by_value[value], key=lambda run: run[figure]) for value in x]
    y = np.array([run[figure] for run in runs])
    is_finished = np.array([run["status"] == "ok" for run in runs], bool)
    (line,) = axes.plot(x, y, label=label)
    axes.plot(x[is_finished], y[is_finished], ".", color=line.get_color())
    axes.plot(x[~is_finished], y[~is_finished], "x", color=line.get_color())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, help="each file's stem labels its line")
    parser.add_argument("--sweeps", nargs="+", choices=SWEEPS, default=list(SWEEPS))
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()
    results = {
        path.stem: list(map(json.loads, path.read_text().splitlines())) for path in options.paths
    }
    page = Figure(figsize=(9, 0.5 + 2.4 * len(options.sweeps)), layout="constrained")
    grid = page.subplots(len(options.sweeps), len(FIGURES), squeeze=False)
    for row, sweep in zip(grid, options.sweeps, strict=True):
        for axes, (figure, (axis_label, _)) in zip(row, FIGURES.items(), strict=True):
            for label, lines in results.items():
                plot_line(axes, lines, sweep, figure, label)
            axes.set(xlabel=SWEEPS[sweep][0], ylabel=axis_label)
            axes.grid(alpha=0.3)
        row[0].set_ylim(0, 1.05 * row[0].get_ylim()[1])
        row[1].set_yscale("log")
    grid[0, 0].legend()
    page.suptitle("A cross marks a run that did not finish; its age is a lower bound.", size=9)
    with rc_context({"svg.fonttype": "none"}):
        page.savefig(options.output)


if __name__ == "__main__":
    main()
