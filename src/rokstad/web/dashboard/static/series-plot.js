// A sensor's readings over time, with its limits.

import { getResource } from "./api.js";
import { createCheckbox } from "./controls.js";
import { createButton, createPanel } from "./dom.js";
import { formatKind } from "./format.js";
import { loadMarkShapes } from "./plot-marks.js";
import { createUnitAxes, escapeLabel, getSeriesColor } from "./plotting.js";
import { formatRoute, getParameter } from "./route.js";
import { loadSeries } from "./series.js";
import {
  createEnvelopeTrace,
  createLimitShapes,
  createLineTrace,
  createRangeShapes,
} from "./series-traces.js";
import { createTimePlot, getLinkTime } from "./time-plot.js";

// Returns the range that was sampled after the newest verified reading, or null.
function getPendingRange(sensor) {
  if (sensor.link === "") return null;
  if (sensor.problem === "Retired" || sensor.latest.timestamp == null) return null;
  const now = getLinkTime(sensor);
  return sensor.age > 1 ? [now - sensor.age + 1, now] : null;
}

async function loadNeighbours(id) {
  const { neighbours } = await getResource("neighbours", { sensor: id });
  return neighbours.length > 0
    ? (await getResource("sensors", { sensor: neighbours })).sensors
    : [];
}

export function createSeriesPlot(id, linkedPlots) {
  const plot = createTimePlot(loadFigure, linkedPlots);
  const comparison = createCheckbox("neighbours", "Show neighbours", plot.drawFigure);
  let subject;

  async function loadFigure(range) {
    const { sensor, limits } = subject;
    const others = comparison.isChecked() ? await loadNeighbours(id) : [];
    const [series, marks] = await Promise.all([
      loadSeries([sensor, ...others], range),
      loadMarkShapes([id], range),
    ]);
    const ownParts = series.splitByUnit(sensor);
    const parts = [...ownParts, ...others.flatMap(series.splitByUnit)];
    // The URL holds the zoom of the expected value's plot under the axes 2 and 3.
    const { layout: axes, getAxisId } = createUnitAxes(parts, formatKind, 4);
    const units = new Set(parts.map(({ unit }) => unit));
    const envelopes = (series.isEveryReading ? [] : ownParts).map((part, index) => ({
      ...createEnvelopeTrace(series.getPoints(part), getSeriesColor(index)),
      yaxis: getAxisId(part),
    }));
    const [ownLine, ...otherLines] = parts.map((part, index) => {
      const line = { color: getSeriesColor(index), width: index < ownParts.length ? 1.8 : 1 };
      return {
        ...createLineTrace(part, series.getPoints(part), line),
        ...(units.size > 1 && { name: escapeLabel(`${part.sensor_id} (${part.unit})`) }),
        yaxis: getAxisId(part),
      };
    });
    const traces = [...envelopes, ...otherLines, { ...ownLine, legendrank: 1 }];
    // The limits are in the present unit.
    const limitShapes = units.has(sensor.unit)
      ? createLimitShapes(limits, traces.filter(({ yaxis }) => yaxis === getAxisId(sensor)))
      : [];
    const layout = {
      ...axes,
      shapes: [
        ...createRangeShapes(series.getPoints(sensor), getPendingRange(sensor)),
        ...limitShapes.map((shape) => ({ ...shape, yref: getAxisId(sensor) })),
        ...marks,
      ],
    };
    return { ...series, traces, layout };
  }

  function openComparison() {
    const range = ["span", "start", "end"].map((name) => [name, getParameter(name)]);
    location.assign(formatRoute("compare", null, { sensor: id, ...Object.fromEntries(range) }));
  }

  function showSensor(newSubject) {
    subject = newSubject;
    return plot.showSensors([subject.sensor]);
  }

  const controls = [
    plot.caption,
    comparison.element,
    createButton("Compare…", openComparison),
    plot.controls,
  ];
  return {
    element: createPanel("Readings", controls, plot.elements),
    getRange: plot.getRange,
    showSensor,
  };
}
