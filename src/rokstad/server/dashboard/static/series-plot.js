// A sensor's readings over time, with its limits.

import { getResource } from "./api.js";
import { createCheckbox } from "./controls.js";
import { createButton, createPanel } from "./dom.js";
import { formatKind } from "./format.js";
import { loadMarkShapes } from "./plot-marks.js";
import { createValueAxis, SERIES_COLORS } from "./plotting.js";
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
  if (sensor.retired_at !== null || sensor.latest.timestamp == null) return null;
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
    const rows = series.getPoints(sensor);
    const traces = [
      ...(series.isEveryReading ? [] : [createEnvelopeTrace(rows, SERIES_COLORS[0])]),
      ...others.map((other, index) =>
        createLineTrace(other, series.getPoints(other), {
          color: SERIES_COLORS[index + 1],
          width: 1,
        })
      ),
      { ...createLineTrace(sensor, rows, { color: SERIES_COLORS[0], width: 1.8 }), legendrank: 1 },
    ];
    const layout = {
      yaxis: createValueAxis(formatKind(sensor)),
      shapes: [
        ...createRangeShapes(rows, getPendingRange(sensor)),
        ...createLimitShapes(limits),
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
