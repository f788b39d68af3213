// A dam's sensors by position, coloured by value or by drift.

import { SEVERITIES } from "./alarm-list.js";
import { addOptions, createSelect } from "./controls.js";
import { createCaption, createElement, createPanel } from "./dom.js";
import { formatCount, formatKind, formatLabel, formatReading } from "./format.js";
import {
  createValueAxis,
  drawPlot,
  escapeLabel,
  getSeverityColor,
  readAxisRanges,
  saveAxisRanges,
  VALUE_COLOR_SCALE,
} from "./plotting.js";
import { formatRoute, setParameters } from "./route.js";

// Each key holds the indices of the horizontal and the vertical coordinate.
const PROJECTIONS = [["02", "Elevation (x, z)"], ["01", "Plan (x, y)"], ["12", "Section (y, z)"]];
const AXIS_NAMES = ["xaxis", "yaxis"];
const QUANTITIES = [["value", "Colour by value"], ["drift", "Colour by drift"]];
const VALUE_SCALE = { colorscale: VALUE_COLOR_SCALE };
const DRIFT_SCALE = {
  colorscale: [[0, "#e3e8ec"], [0.4, "#c3c0dc"], [1, "#3b2a80"]],
  cmin: 0,
  cmax: 6,
};

export function createSensorMap() {
  const plot = createElement("div.plot");
  const caption = createCaption();
  const kindSelect = createSelect("kind", "Kind", [], drawMap);
  const quantitySelect = createSelect("colour", "Colour", QUANTITIES, drawMap);
  const projectionSelect = createSelect("projection", "Projection", PROJECTIONS, () => {
    setParameters({ xaxis: null, yaxis: null });
    drawMap();
  });
  let sensors = [];
  let alarms = [];

  function createTrace(name, members, marker) {
    const [horizontal, vertical] = projectionSelect.value;
    const describeSensor = ({ sensor_id: id, problem, latest, unit }) =>
      [id, problem ?? formatReading({ latest, unit })].map(escapeLabel).join("<br>");
    return {
      name,
      mode: "markers",
      marker,
      x: members.map((sensor) => sensor.position[horizontal]),
      y: members.map((sensor) => sensor.position[vertical]),
      customdata: members.map((sensor) => sensor.sensor_id),
      text: members.map(describeSensor),
      hoverinfo: "text",
    };
  }

  function createAlarmTraces(members, size) {
    return SEVERITIES.map((severity) => {
      const active = alarms.filter((alarm) => alarm.is_active && alarm.severity === severity);
      const ids = new Set(active.map((alarm) => alarm.sensor_id));
      const alarming = members.filter((sensor) => ids.has(sensor.sensor_id));
      const color = getSeverityColor(severity);
      const marker = { symbol: "circle-open", size, color, line: { width: 2.5 } };
      return createTrace(`${formatLabel(severity)} alarm`, alarming, marker);
    }).reverse();
  }

  function drawMap() {
    // Drift has no unit, so all kinds share its scale. Values of different kinds do not.
    const isDrift = quantitySelect.value === "drift";
    kindSelect.hidden = isDrift;
    const selected = sensors.filter((sensor) => isDrift || formatKind(sensor) === kindSelect.value);
    const members = selected.filter((sensor) => sensor.position !== null);
    const omittedCount = selected.length - members.length;
    caption.textContent = omittedCount
      ? `${formatCount(omittedCount, "sensor")} without position`
      : "";
    plot.hidden = members.length === 0;
    if (plot.hidden) return;
    const isKnown = (sensor) =>
      sensor.problem === null && !(isDrift && sensor.drift_score === null);
    const current = members.filter(isKnown);
    const outdated = members.filter((sensor) => !isKnown(sensor));
    const size = members.length > 600 ? 7 : 12;
    const currentTrace = createTrace("Current", current, {
      ...(isDrift ? DRIFT_SCALE : VALUE_SCALE),
      size,
      line: { width: 0.5, color: "#8794a0" },
      color: current.map((
        sensor,
      ) => (isDrift ? Math.abs(sensor.drift_score) : +sensor.latest.value)),
      colorbar: {
        title: { text: isDrift ? "σ" : escapeLabel(members[0].unit) },
        thickness: 12,
        outlinewidth: 0,
      },
    });
    const traces = [
      { ...currentTrace, showlegend: false },
      createTrace(isDrift ? "Drift unknown" : "No current value", outdated, {
        symbol: "x",
        size: size - 1,
        color: "#8794a0",
      }),
      // The selected kind must not hide an alarm.
      ...createAlarmTraces(sensors.filter((sensor) => sensor.position !== null), size + 8),
    ];
    const [xaxis, yaxis] = [...projectionSelect.value].map((index) =>
      createValueAxis(`${"xyz"[index]} (m)`)
    );
    return drawPlot(plot, traces, readAxisRanges({ xaxis, yaxis }, AXIS_NAMES), {
      plotly_relayout: (change) => saveAxisRanges(plot, change, AXIS_NAMES),
      plotly_click: ({ points }) => location.assign(formatRoute("sensor", points[0].customdata)),
    });
  }

  function showSensors(newSensors, newAlarms) {
    sensors = newSensors.filter((sensor) => sensor.problem !== "Retired");
    alarms = newAlarms;
    const kinds = new Set(sensors.map(formatKind));
    for (const option of kindSelect.options) kinds.delete(option.value);
    addOptions(kindSelect, [...kinds].sort().map((kind) => [kind, kind]));
    return drawMap();
  }

  const controls = [caption, kindSelect, quantitySelect, projectionSelect];
  return { element: createPanel("Sensor map", controls, plot), showSensors };
}
