// Plotly traces and shapes for the points that `loadSeries` returns for one sensor.

import { countDecimals, formatTimeError } from "./format.js";
import { escapeLabel, getSeverityColor } from "./plotting.js";
import { LIMIT_LABELS } from "./rule-labels.js";
import { findRuns } from "./sampling-gaps.js";
import { formatInstant } from "./time.js";

const MAX_MARKER_COUNT = 200;
const RANGE_STYLES = {
  no_reading: { name: "No sample", color: "#8794a0" },
  undecoded: { name: "Undecoded, being requested", color: "#f2b233" },
  lost: { name: "Lost", color: "#b3261e" },
  invalid: { name: "Invalid, left out", color: "#a8744f" },
  uncertain: { name: "Time uncertain", color: "#7b5cb8" },
  pending: { name: "Not yet received", color: "#c5ced6" },
};

export function createLineTrace(sensor, rows, line) {
  const values = rows.map((row) => (Number.isFinite(row.mean) ? row.mean : null));
  // A line alone would not show when a sensor without a radio was read.
  const isSparse = sensor.link === "" && rows.length <= MAX_MARKER_COUNT;
  const isIsolated = (index) =>
    isSparse || (values[index - 1] == null && values[index + 1] == null);
  const format = sensor.link === "" ? ".10~r" : `.${countDecimals(sensor)}f`;
  return {
    name: escapeLabel(sensor.sensor_id),
    x: rows.map((row) => row.x),
    y: values,
    customdata: rows.map((row) => formatInstant(row.start) + formatTimeError(row)),
    mode: values.some((value, index) => value !== null && isIsolated(index))
      ? "lines+markers"
      : "lines",
    marker: { size: values.map((_, index) => (isIsolated(index) ? 5 : 0)), line: { width: 0 } },
    line,
    hovertemplate: `%{y:${format}} at %{customdata}`,
  };
}

// The envelope keeps a spike of one second visible at any zoom level. `color` is "#rrggbb".
export function createEnvelopeTrace(rows, color) {
  const runs = findRuns(rows, (row) => Number.isFinite(row.min) && Number.isFinite(row.max));
  const points = runs.flatMap((run) => [
    ...run.map((row) => [row.x, row.max]),
    ...run.map((row) => [row.x, row.min]).reverse(),
    [null, null],
  ]);
  return {
    name: "Minimum to maximum",
    x: points.map(([time]) => time),
    y: points.map(([, value]) => value),
    mode: "lines",
    fill: "toself",
    fillcolor: `${color}2e`,
    line: { color: `${color}66`, width: 0.7 },
    hoverinfo: "skip",
  };
}

// An interval is shaded if any of its seconds has the state. `pending` is [start, end] or null.
export function createRangeShapes(rows, pending) {
  return Object.entries(RANGE_STYLES).flatMap(([state, { name, color }]) => {
    const runs = findRuns(rows, (row) => row[`${state}_count`] > 0);
    const ranges = runs.map((run) => [run[0].start, run.at(-1).end]);
    if (state === "pending" && pending) ranges.push(pending);
    return ranges.map(([start, end], index) => ({
      type: "rect",
      layer: "below",
      yref: "paper",
      y0: 0,
      y1: 1,
      x0: start,
      x1: end,
      fillcolor: color,
      opacity: 0.35,
      line: { color, width: 1 },
      name,
      legendgroup: state,
      showlegend: index === 0,
    }));
  });
}

// `traces` share the limits' axis. A limit can be at the plot's edge, which would clip its label,
// so each label is on the side of its line that faces the middle of the axis.
export function createLimitShapes(limits, traces) {
  const entries = Object.entries(limits).filter(([, { value }]) => value !== null);
  const values = [entries.map(([, { value }]) => value), ...traces.map(({ y }) => y)]
    .flat().filter(Number.isFinite);
  const [minimum, maximum] = [Math.min, Math.max].map((select) =>
    values.reduce((first, second) => select(first, second), values[0])
  );
  return entries.map(([name, { value, severity }]) => ({
    type: "line",
    xref: "paper",
    x0: 0,
    x1: 1,
    y0: value,
    y1: value,
    line: { color: getSeverityColor(severity), width: 1.2, dash: "dash" },
    label: {
      text: `${LIMIT_LABELS[name]} ${value}`,
      textposition: "start",
      yanchor: 2 * value > minimum + maximum ? "top" : "bottom",
      font: { size: 11 },
    },
  }));
}
