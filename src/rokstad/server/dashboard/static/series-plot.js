// A sensor's readings over time. Each zoom fetches the visible range at a matching step.

import { formatUrl, getResource } from "./api.js";
import { createButton, createCaption, createElement, createPanel } from "./dom.js";
import { convertToSeconds, convertToTimestamp, formatDuration } from "./format.js";
import { AXIS, drawPlot, escapeLabel } from "./plotting.js";
import { formatKind } from "./sensor-map.js";
import {
  createEnvelopeTrace,
  createLimitShapes,
  createLineTrace,
  createRangeShapes,
  formatAxisTime,
} from "./series-traces.js";

const HOUR = 3600;
const DAY = 24 * HOUR;
const MAX_POINT_COUNT = 1200;
const STEPS = [1, 2, 5, 10, 30, 60, 300, 900, HOUR, 3 * HOUR, 12 * HOUR];
const SPANS = [
  ["5 min", 300],
  ["Hour", HOUR],
  ["Day", DAY],
  ["Week", 7 * DAY],
  ["Month", 31 * DAY],
  ["Year", 366 * DAY],
  ["All", Infinity],
];
// A spreadsheet holds about a million rows.
const MAX_DOWNLOAD_ROW_COUNT = 1e6;
const CSV_DIALECT = (0.5).toLocaleString().includes(",") ? "excel-semicolon" : "excel";
const NEIGHBOUR_COLORS = ["#4aa3a2", "#8a9a5b", "#a8846b", "#8794a0"];

function chooseStep(span) {
  const minimum = span / MAX_POINT_COUNT;
  return STEPS.find((step) => step >= minimum) ?? DAY * Math.ceil(minimum / DAY);
}

function parseAxisTime(text) {
  const [date, time = "00:00"] = text.split(" ");
  return convertToSeconds(`${date}T${time}Z`);
}

export function createSeriesPlot() {
  const plot = createElement("div.plot");
  const caption = createCaption();
  const message = createElement("p.error", { role: "alert" });
  const comparison = createElement("input", { type: "checkbox", onchange: drawSeries });
  const download = createElement("a", { download: "readings.csv", hidden: true }, "Download CSV");
  const buttons = SPANS.map(([label, seconds]) => createButton(label, () => setRange(seconds)));
  // The plot follows the link's time over `span` seconds, unless the user chose `fixedRange`.
  let span = HOUR;
  let fixedRange = null;
  let revision = 1;
  let requestNumber = 0;
  let subject;

  function setRange(newSpan, newRange = null) {
    [span, fixedRange] = [newSpan, newRange];
    if (newRange === null) revision += 1;
    drawSeries();
  }

  function handleRelayout(change) {
    if (change["xaxis.autorange"]) return setRange(span);
    if (!("xaxis.range[0]" in change || "xaxis.range[1]" in change)) return;
    const [start, end] = plot.layout.xaxis.range.map(parseAxisTime);
    setRange(span, [Math.floor(start), Math.ceil(end)]);
  }

  async function loadFigure({ sensor, neighbours, limitRule }) {
    const newest = convertToSeconds(sensor.latest.timestamp);
    const now = newest + Math.max(sensor.latest.age, 1);
    const seriesStart = convertToSeconds(sensor.series_start ?? sensor.latest.timestamp);
    const [start, end] = fixedRange ?? [Math.max(now - span, seriesStart), now];
    const step = chooseStep(end - start);
    const others = comparison.checked ? neighbours : [];
    const query = {
      sensor: [sensor.sensor_id, ...others],
      start: convertToTimestamp(Math.floor(start / step) * step),
      end: convertToTimestamp((Math.floor(end / step) + 1) * step),
    };
    const { readings } = await getResource("readings", { ...query, step, format: "json" });
    const isLarge = (end - start) * query.sensor.length > MAX_DOWNLOAD_ROW_COUNT;
    const csvQuery = { ...query, ...(isLarge && { step }), format: "csv", dialect: CSV_DIALECT };
    const selectRows = (id) => readings.filter((row) => row.sensor_id === id);
    const rows = selectRows(sensor.sensor_id);
    const traces = [
      ...(step > 1 ? [createEnvelopeTrace(rows)] : []),
      ...others.map((id, index) => createLineTrace(id, selectRows(id), NEIGHBOUR_COLORS[index], 1)),
      { ...createLineTrace(sensor.sensor_id, rows, "#24597f", 1.8), legendrank: 1 },
    ];
    const pending = sensor.retired_at === null ? [newest + 1, now] : null;
    const layout = {
      xaxis: { ...AXIS, type: "date", range: [start, end].map(formatAxisTime) },
      yaxis: { ...AXIS, title: { text: escapeLabel(formatKind(sensor)) } },
      shapes: [...createRangeShapes(rows, step, pending), ...createLimitShapes(limitRule)],
      hovermode: "x unified",
      hoverlabel: { namelength: -1 },
      uirevision: revision,
    };
    return { traces, layout, step, csvQuery };
  }

  async function drawSeries() {
    const number = ++requestNumber;
    buttons.forEach((button, index) => {
      button.ariaPressed = fixedRange === null && SPANS[index][1] === span;
    });
    try {
      if (subject?.sensor.latest.timestamp == null) throw new Error("No readings are available.");
      const { traces, layout, step, csvQuery } = await loadFigure(subject);
      if (number !== requestNumber) return;
      caption.textContent = step > 1 ? `Means over ${formatDuration(step)}` : "Every reading";
      [message.textContent, plot.hidden] = ["", false];
      [download.href, download.hidden] = [formatUrl("readings", csvQuery), false];
      await drawPlot(plot, traces, layout, { plotly_relayout: handleRelayout });
    } catch (error) {
      if (number === requestNumber) [message.textContent, plot.hidden] = [error.message, true];
    }
  }

  async function showSensor(sensor, neighbours, limitRule) {
    subject = { sensor, neighbours, limitRule };
    // Plotly adds this element during a drag, which a redraw would interrupt.
    if (!document.querySelector(".dragcover")) await drawSeries();
  }

  const label = createElement("label", {}, comparison, " Compare with neighbours");
  const element = createPanel("Readings", [caption, label, ...buttons, download], message, plot);
  return { element, showSensor };
}
