// A sensor's readings over time, with its limits.

import { createCheckbox } from "./controls.js";
import { createButton, createPanel } from "./dom.js";
import { formatKind } from "./format.js";
import { createValueAxis, SERIES_COLORS } from "./plotting.js";
import { formatRoute, getParameter } from "./route.js";
import { loadSeries } from "./series.js";
import {
  createEnvelopeTrace,
  createLimitShapes,
  createLineTrace,
  createRangeShapes,
} from "./series-traces.js";
import { convertToSeconds } from "./time.js";
import { createTimePlot, getLinkTime } from "./time-plot.js";

// Returns the range that was sampled after the newest verified reading, or null.
function getPendingRange(sensor) {
  if (sensor.retired_at !== null || sensor.latest.timestamp == null) return null;
  return [convertToSeconds(sensor.latest.timestamp) + 1, getLinkTime(sensor)];
}

export function createSeriesPlot(id) {
  const plot = createTimePlot(loadFigure);
  const comparison = createCheckbox("neighbours", "Compare with neighbours", plot.drawFigure);
  let subject;

  async function loadFigure(range) {
    const { sensor, neighbours, limits } = subject;
    const others = comparison.isChecked() ? neighbours : [];
    const series = await loadSeries([id, ...others], range);
    const rows = series.getRows(id);
    const traces = [
      ...(series.query.step === 1 ? [] : [createEnvelopeTrace(rows, SERIES_COLORS[0])]),
      ...others.map((other, index) =>
        createLineTrace(other, series.getRows(other), { color: SERIES_COLORS[index + 1], width: 1 })
      ),
      { ...createLineTrace(id, rows, { color: SERIES_COLORS[0], width: 1.8 }), legendrank: 1 },
    ];
    const layout = {
      yaxis: createValueAxis(formatKind(sensor)),
      shapes: [
        ...createRangeShapes(rows, getPendingRange(sensor)),
        ...createLimitShapes(limits),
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
    createButton("Compare with…", openComparison),
    plot.controls,
  ];
  return { element: createPanel("Readings", controls, plot.elements), showSensor };
}
