"""The table of where the time goes, from the output directories of all machines."""

import json
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.fleet.report import MAX_AGE, print_figures

# A node whose samples pause for longer has been stopped.
_MAX_SAMPLE_INTERVAL_SECONDS = 20
# A link is late if more than this share of its readings is.
_LATE_SHARE = 0.01


def read_lines(path: Path) -> list[dict]:
    lines = path.read_text(errors="replace").splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def format_quantiles(values, scale: float = 1, levels=(0.5, 0.9, 1)) -> str:
    quantiles = np.quantile(values, levels, method="higher") if len(values) else ()
    return ", ".join(f"{scale * each:.1f}" for each in quantiles)


def summarize_ages(parts: list[dict], start: int, end: int) -> dict[str, str]:
    """`start` and `end` are Unix times, and select readings by their sample time."""
    ages, is_late, durations, shares, totals = defaultdict(list), [], [], [], Counter()
    for part in parts:
        period = slice(*(max(each - part["start_second"], 0) for each in (start, end)))
        late_counts = part["late_counts"][:, period]
        if part["is_saturating"] or not late_counts.size:
            continue
        for event, age in zip(part["events"], part["ages"][:, period].max(axis=1), strict=True):
            ages[event and f"{event} "].append(float(age))
        if "traffic" in part:
            shares += (part["traffic"][:, period].mean(axis=1) / part["bytes_per_second"]).tolist()
            totals["bits"] += 8 * part["traffic"][:, period].sum()
            totals["readings"] += part["sensor_counts"].sum() * late_counts.shape[1]
        is_late += (late_counts.mean(axis=1) > _LATE_SHARE * part["sensor_counts"]).tolist()
        durations += [duration for time, duration in part["queries"] if start <= time < end]
    return {
        "Bits per reading": f"{totals['bits'] / max(totals['readings'], 1):.2f}",
        "A link's radio transmits, %": format_quantiles(shares, 100),
        **{f"Largest age of a {key}link, s": format_quantiles(ages[key]) for key in sorted(ages)},
        f"Links whose p99 age exceeds {MAX_AGE} s": f"{sum(is_late)} of {len(is_late)}",
        "Query: median, p99, largest, ms": format_quantiles(durations, 1000, (0.5, 0.99, 1)),
    }


def print_recoveries(parts: list[dict], origin: int) -> None:
    """Print when the links with an event were current again, in seconds from `origin`."""
    seconds = defaultdict(list)
    for part in parts:
        for event, ages in zip(part["events"], part["ages"].astype(float), strict=True):
            arrivals = part["start_second"] - origin + np.arange(len(ages)) + ages
            seconds[event].append(arrivals.max(where=ages > 2 * MAX_AGE, initial=0))
    for event in filter(None, seconds):
        title = f"A {event} link's last reading older than {2 * MAX_AGE} s arrived at second"
        print(title, format_quantiles(seconds[event]))


def compute_reading_rate(parts: list[dict], start: int, end: int) -> float:
    """Return the readings per second that the streams of whole parts have delivered."""
    counts = sum(np.interp([start, end], *part["progress"].T) for part in parts)
    return (counts[1] - counts[0]) / (end - start)


def summarize_machines(nodes: list[list[dict]], start: int, end: int, reading_rate: float) -> dict:
    rates, memory = [], []
    for samples in nodes:
        selected, increases = [each for each in samples if start <= each["time"] < end], Counter()
        for earlier, later in pairwise(selected):
            if later["time"] - earlier["time"] < _MAX_SAMPLE_INTERVAL_SECONDS:
                increases.update(Counter(later) - Counter(earlier))
        if seconds := increases["time"]:
            rates.append(Counter({name: value / seconds for name, value in increases.items()}))
            memory.append(max(each["memory_bytes"] for each in selected))
    totals = sum(rates, Counter())
    costs = (1e6 * totals[f"{role}_seconds"] / reading_rate for role in ("node", "worker", "etcd"))
    shares = {
        "A machine computes": [
            1 - each["idle_seconds"] / each["machine_seconds"] for each in rates
        ],
        "Its event loop computes": [each["loop_seconds"] for each in rates],
        "Its event loop waits for a core": [each["queued_seconds"] for each in rates],
        "Its disk is busy": [each["disk_seconds"] for each in rates],
    }
    return {
        **{f"{title}, %": format_quantiles(values, 100) for title, values in shares.items()},
        "It sends, Mbit/s": format_quantiles([each["sent_bytes"] for each in rates], 8e-6),
        "Its largest memory, GiB": format_quantiles(memory, 2**-30),
        "µs per reading in nodes, workers, etcd": ", ".join(f"{each:.1f}" for each in costs),
        "Bytes written per reading": f"{totals['written_bytes'] / reading_rate:.0f}",
    }


def summarize_outage(
    nodes: dict[Path, list[dict]], survey: list[dict], start: int, end: int
) -> dict:
    """Describe the nodes that stopped, or were started again, in `[start, end)`."""
    stops, returns = {}, []
    for output, samples in nodes.items():
        times = [each["time"] for each in samples]
        for earlier, later in pairwise([*times, np.inf]):
            if later - earlier > _MAX_SAMPLE_INTERVAL_SECONDS:
                stops |= {output: earlier} if start <= earlier < end else {}
                returns += [later] if start <= later < end else []
    claims = defaultdict(list)
    for output in nodes if stops else ():
        for entry in read_lines(output / "node.log"):
            if entry.get("event") == "ownership_started":
                time = datetime.fromisoformat(entry["timestamp"]).timestamp()
                claims[entry["link"]].append((time, output))
    delays = [
        later - stops[owner]
        for history in claims.values()
        for (earlier, owner), (later, _) in pairwise([*sorted(history), (np.inf, None)])
        if owner in stops and earlier < stops[owner] < later
    ]
    figures = {"New owner after the last sample of the old one, s": format_quantiles(delays)}
    if returns:
        names = "unreachable_nodes", "recovering_replicas", "unavailable_links"
        times = (each["time"] for each in survey if not any(map(each.get, names)))
        recovery_time = next((time for time in times if time > max(returns)), np.inf)
        figures["All replicas recovered after the return, s"] = (
            f"{recovery_time - min(returns):.0f}"
        )
    return figures


def print_report(outputs: list[Path], phase: list[list[str]]) -> None:
    """Print the table, with a column per phase."""

    def list_paths(name: str) -> list[Path]:
        return [output / name for output in outputs if (output / name).exists()]

    parts = [dict(np.load(path)) for path in list_paths("part.npz")]
    for part, path in zip(parts, list_paths("part.npz"), strict=True):
        if (traffic_path := path.with_name("traffic.npy")).exists():
            part["traffic"] = np.load(traffic_path)
    nodes = {path.parent: read_lines(path) for path in list_paths("node.jsonl")}
    survey = [row for path in list_paths("survey.jsonl") for row in read_lines(path)]
    origin = min(part["start_second"] for part in parts)
    sensor_count = sum(part["sensor_counts"].sum() for part in parts)
    columns = {}
    for name, *seconds in phase:
        period = [origin + int(each) for each in seconds]
        reading_rate = compute_reading_rate(parts, *period)
        columns[name] = {
            "Readings delivered per second": f"{reading_rate:,.0f}",
            **summarize_ages(parts, *period),
            **summarize_outage(nodes, survey, *period),
            **summarize_machines(list(nodes.values()), *period, reading_rate),
        }
    print(f"{sensor_count:,} sensors in {len(parts)} parts, on {len(nodes)} nodes")
    print("| Half of the links or nodes, 90%, the last |", " | ".join(columns), "|")
    print("|---" * (len(columns) + 1) + "|")
    for title in dict.fromkeys(title for column in columns.values() for title in column):
        print(f"| {title} |", " | ".join(each.get(title, "") for each in columns.values()), "|")
    print_recoveries(parts, origin)
    counts = Counter(checked_parts=len(list_paths("counts.json")))
    for path in list_paths("counts.json"):
        counts.update(json.loads(path.read_text()))
    print_figures("readings", counts)
