// A plot over a range of time, with the controls that choose the range.
//
// The URL holds either a fixed `start` and `end`, or a `span` that follows the newest readings.

import { formatCsvUrl } from "./api.js";
import { createSelect } from "./controls.js";
import { openDialog } from "./dialog.js";
import { createButton, createCaption, createElement, createErrorMessage } from "./dom.js";
import { drawPlot, readAxisRanges, saveAxisRanges } from "./plotting.js";
import { getParameter, setParameters } from "./route.js";
import { STEP_OPTIONS } from "./series.js";
import { convertToSeconds, convertToTimestamp, DAY, HOUR } from "./time.js";
import { createTimeAxis } from "./time-axis.js";
import { createRangeFields, readRange } from "./time-fields.js";

const MIN_SAMPLE_COUNT = 20;
const MIN_SPARSE_INTERVAL_SECONDS = 600;
// The share of the range that is left beside the first and the last entered reading.
const MARGIN = 0.01;
const SPANS = new Map([
  ["5 min", 300],
  ["Hour", HOUR],
  ["Day", DAY],
  ["Week", 7 * DAY],
  ["Month", 31 * DAY],
  ["Year", 366 * DAY],
  ["All", Infinity],
]);

function getFixedRange() {
  const [start, end] = ["start", "end"].map((name) =>
    Math.floor(convertToSeconds(getParameter(name)))
  );
  return start < end ? [start, end] : null;
}

// A sensor without a radio can have any spacing, unless it is computed from fast ones.
function isSparse({ link, formula, interval_seconds: interval }) {
  return link === "" && (!formula || interval >= MIN_SPARSE_INTERVAL_SECONDS);
}

// The default is an hour, or longer if that has too few samples of the slowest of `sensors`.
function getSpanName(sensors) {
  if (SPANS.has(getParameter("span"))) return getParameter("span");
  if (sensors.length > 0 && sensors.every(isSparse)) return "All";
  const minimum = Math.max(
    HOUR,
    ...sensors.map((sensor) => MIN_SAMPLE_COUNT * sensor.interval_seconds),
  );
  return [...SPANS.keys()].find((name) => SPANS.get(name) >= minimum);
}

// Returns the current time of the sensor's link, in seconds.
export function getLinkTime({ latest }) {
  return convertToSeconds(latest.timestamp) + Math.max(latest.age, 1);
}

function getFollowingRange(sensors) {
  const sampled = sensors.filter(({ latest }) => latest.timestamp != null);
  if (sampled.length === 0) throw new Error("No readings are available.");
  const getEnd = (sensor) =>
    sensor.link === "" ? convertToSeconds(sensor.latest.timestamp) + 1 : getLinkTime(sensor);
  const end = Math.max(...sampled.map(getEnd));
  const starts = sampled.map((sensor) =>
    convertToSeconds(sensor.series_start ?? sensor.latest.timestamp)
  );
  const start = Math.max(end - SPANS.get(getSpanName(sensors)), Math.min(...starts));
  const margin = sampled.every(isSparse) ? Math.ceil(Math.max(MARGIN * (end - start), 60)) : 0;
  return [start - margin, end + margin];
}

// `loadFigure(range)` resolves to { traces, layout, description, csvQuery }, or to null if there
// is nothing to plot. The x axis is time, unless `layout` has its own `xaxis`.
// Plots that are given the same array `linkedPlots` are redrawn together when the range changes.
export function createTimePlot(loadFigure, linkedPlots = []) {
  const plot = createElement("div.plot");
  const caption = createCaption();
  const message = createErrorMessage();
  const download = createElement("a", { download: "readings.csv", hidden: true }, "Download CSV");
  const spanButtons = [...SPANS.keys()].map((span) =>
    createButton(span, () => resetZoom({ span, start: null, end: null }))
  );
  const rangeButton = createButton("Range…", openRangeForm);
  let sensors = [];
  let range = [null, null];
  // The names of the axes that show values, whose zoom needs no request.
  let valueAxes = [];
  let requestNumber = 0;
  let isLoading = false;
  let isDownloadDeferred = false;
  linkedPlots.push({ clearValueRanges, drawFigure });
  // While a figure loads, the link still has the previous figure's query.
  download.onclick = (event) => {
    isDownloadDeferred = isLoading;
    if (isLoading) event.preventDefault();
  };

  function clearValueRanges() {
    setParameters(Object.fromEntries(valueAxes.map((name) => [name, null])));
  }

  function setRange(parameters) {
    setParameters(parameters);
    for (const linked of linkedPlots) linked.drawFigure();
  }

  function resetZoom(parameters = {}) {
    for (const linked of linkedPlots) linked.clearValueRanges();
    setRange(parameters);
  }

  function openRangeForm() {
    openDialog(
      "Time range",
      createRangeFields(range),
      "Show",
      (form) => resetZoom(readRange(form)),
    );
  }

  function handleRelayout(change) {
    saveAxisRanges(plot, change, valueAxes);
    if (valueAxes.includes("xaxis")) return;
    if (change["xaxis.autorange"]) return resetZoom({ start: null, end: null });
    if (!("xaxis.range[0]" in change || "xaxis.range[1]" in change)) return;
    const [start, end] = plot.layout.xaxis.range;
    setRange({
      start: convertToTimestamp(Math.floor(start)),
      end: convertToTimestamp(Math.ceil(end)),
    });
  }

  function showResult(errorText, description) {
    isDownloadDeferred = false;
    message.textContent = errorText;
    caption.textContent = description;
    plot.hidden = download.hidden = description === "";
  }

  async function drawFigure() {
    const number = ++requestNumber;
    isLoading = true;
    const fixedRange = getFixedRange();
    rangeButton.ariaPressed = fixedRange !== null;
    for (const button of spanButtons) {
      button.ariaPressed = fixedRange === null && button.textContent === getSpanName(sensors);
    }
    try {
      range = fixedRange ?? getFollowingRange(sensors);
      const figure = await loadFigure(range);
      if (number !== requestNumber) return;
      isLoading = false;
      download.href = formatCsvUrl("readings", figure?.csvQuery);
      if (isDownloadDeferred) download.click();
      // Plotly adds ".dragcover" during a drag, which a redraw would interrupt.
      if (document.querySelector(".dragcover")) return;
      showResult("", figure?.description ?? "");
      if (figure === null) return;
      const { traces, layout } = figure;
      valueAxes = Object.keys(layout).filter((name) => /^[xy]axis/.test(name));
      const timeLayout = {
        xaxis: { ...createTimeAxis(range, plot.clientWidth), anchor: "free", position: 0 },
        hovermode: "x unified",
        hoverdistance: -1,
      };
      const fullLayout = {
        ...(layout.xaxis ? {} : timeLayout),
        ...readAxisRanges(layout, valueAxes),
      };
      await drawPlot(plot, traces, fullLayout, { plotly_relayout: handleRelayout });
    } catch (error) {
      if (number === requestNumber) showResult(error.message, "");
    }
  }

  function showSensors(newSensors) {
    sensors = newSensors;
    return drawFigure();
  }

  return {
    caption,
    controls: [
      createSelect("step", "Step", STEP_OPTIONS, drawFigure),
      ...spanButtons,
      rangeButton,
      download,
    ],
    elements: [message, plot],
    getRange: () => range,
    clearValueRanges,
    drawFigure,
    resetZoom,
    showSensors,
  };
}
