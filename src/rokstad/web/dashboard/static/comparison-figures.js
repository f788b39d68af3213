// Plotly figures that compare several sensors.

import { formatKind } from "./format.js";
import { loadMarkShapes } from "./plot-marks.js";
import {
  createUnitAxes,
  createValueAxis,
  escapeLabel,
  getSeriesColor,
  VALUE_COLOR_SCALE,
} from "./plotting.js";
import { loadSeries } from "./series.js";
import { createEnvelopeTrace, createLineTrace } from "./series-traces.js";
import { formatInstant } from "./time.js";

// Sensors without a unit share an axis only if they are of the same kind.
function getAxisTitle({ unit, kind }) {
  return unit || kind;
}

function formatSeriesName(sensor) {
  return escapeLabel(`${sensor.sensor_id} (${getAxisTitle(sensor)})`);
}

// Plots `sensors` over time.
export async function loadOverlayFigure(sensors, range) {
  const [series, shapes] = await Promise.all([
    loadSeries(sensors, range),
    loadMarkShapes(sensors.map((sensor) => sensor.sensor_id), range),
  ]);
  const parts = sensors.flatMap(series.splitByUnit);
  const { layout, getAxisId } = createUnitAxes(parts, getAxisTitle);
  const traces = parts.flatMap((sensor, index) => {
    const rows = series.getPoints(sensor);
    const color = getSeriesColor(index);
    const shared = { yaxis: getAxisId(sensor), legendgroup: `${index}` };
    return [
      { ...createEnvelopeTrace(rows, color), ...shared, showlegend: false },
      {
        ...createLineTrace(sensor, rows, { color, width: 1.6 }),
        ...shared,
        name: formatSeriesName(sensor),
      },
    ];
  });
  return { ...series, traces, layout: { ...layout, shapes } };
}

function createTimeMarker(times) {
  const ticks = times.length > 0 ? [times[0], times.at(-1)] : [];
  const ticktext = ticks.map((seconds) => formatInstant(seconds).replace(" ", "<br>"));
  const colorbar = { tickvals: ticks, ticktext, thickness: 12, outlinewidth: 0 };
  return {
    color: times,
    colorscale: VALUE_COLOR_SCALE,
    colorbar,
    line: { width: 0.5, color: "#8794a0" },
  };
}

// Plots `sensors` against `xSensor`, with a point for each interval in which both have a value.
export async function loadScatterFigure(xSensor, sensors, range) {
  const members = [xSensor, ...sensors];
  const series = await loadSeries(
    members,
    range,
    Math.max(...members.map((sensor) => sensor.interval_seconds)),
  );
  const selectRows = (sensor) => series.getRows(sensor).filter((row) => Number.isFinite(row.mean));
  const [xPart] = series.splitByUnit(xSensor);
  const xValues = new Map(selectRows(xPart).map((row) => [row.start, row.mean]));
  const parts = sensors.flatMap(series.splitByUnit);
  const { layout, getAxisId } = createUnitAxes(parts, getAxisTitle);
  const traces = parts.map((sensor, index) => {
    const rows = selectRows(sensor).filter((row) => xValues.has(row.start));
    const times = rows.map((row) => row.start);
    return {
      name: formatSeriesName(sensor),
      x: times.map((time) => xValues.get(time)),
      y: rows.map((row) => row.mean),
      yaxis: getAxisId(sensor),
      text: times.map(formatInstant),
      mode: "markers",
      marker: parts.length === 1 ? createTimeMarker(times) : { color: getSeriesColor(index) },
    };
  });
  const xaxis = createValueAxis(`${xSensor.sensor_id}: ${formatKind(xPart)}`);
  return { ...series, traces, layout: { ...layout, xaxis } };
}
