// A dam's sensors by position, coloured by value or by drift.

import { SEVERITIES } from "./alarm-list.js";
import { addOptions, createSelect } from "./controls.js";
import { createPanel } from "./dom.js";
import { formatKind, formatLabel, formatReading } from "./format.js";
import { escapeLabel, getSeverityColor, VALUE_COLOR_SCALE } from "./plotting.js";
import { createPositionPlot } from "./position-plot.js";

const QUANTITIES = [["value", "Colour by value"], ["drift", "Colour by drift"]];
const VALUE_SCALE = { colorscale: VALUE_COLOR_SCALE };
const DRIFT_SCALE = {
  colorscale: [[0, "#e3e8ec"], [0.4, "#c3c0dc"], [1, "#3b2a80"]],
  cmin: 0,
  cmax: 6,
};

export function createSensorMap() {
  const describeSensor = ({ problem, latest, unit }) => problem ?? formatReading({ latest, unit });
  const plot = createPositionPlot(describeSensor, drawMap);
  const kindSelect = createSelect("kind", "Kind", [], drawMap);
  const quantitySelect = createSelect("colour", "Colour", QUANTITIES, drawMap);
  let sensors = [];
  let alarms = [];

  function createAlarmTraces(members, size) {
    return SEVERITIES.map((severity) => {
      const active = alarms.filter((alarm) => alarm.is_active && alarm.severity === severity);
      const ids = new Set(active.map((alarm) => alarm.sensor_id));
      const alarming = members.filter((sensor) => ids.has(sensor.sensor_id));
      const color = getSeverityColor(severity);
      const marker = { symbol: "circle-open", size, color, line: { width: 2.5 } };
      return plot.createTrace(`${formatLabel(severity)} alarm`, alarming, marker);
    }).reverse();
  }

  function drawMap() {
    // Drift has no unit, so all kinds share its scale. Values of different kinds do not.
    const isDrift = quantitySelect.value === "drift";
    kindSelect.hidden = isDrift;
    const selected = sensors.filter((sensor) => isDrift || formatKind(sensor) === kindSelect.value);
    const members = plot.selectPositioned(selected);
    if (members.length === 0) return;
    const isKnown = (sensor) =>
      sensor.problem === null && !(isDrift && sensor.drift_score === null);
    const current = members.filter(isKnown);
    const outdated = members.filter((sensor) => !isKnown(sensor));
    const size = members.length > 600 ? 7 : 12;
    const currentTrace = plot.createTrace("Current", current, {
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
      plot.createTrace(isDrift ? "Drift unknown" : "No current value", outdated, {
        symbol: "x",
        size: size - 1,
        color: "#8794a0",
      }),
      // The selected kind must not hide an alarm.
      ...createAlarmTraces(sensors.filter((sensor) => sensor.position !== null), size + 8),
    ];
    return plot.drawTraces(traces);
  }

  function showSensors(newSensors, newAlarms) {
    sensors = newSensors.filter((sensor) => sensor.problem !== "Retired");
    alarms = newAlarms;
    const positioned = sensors.filter((sensor) => sensor.position !== null);
    const counts = new Map();
    for (const kind of (positioned.length > 0 ? positioned : sensors).map(formatKind)) {
      counts.set(kind, (counts.get(kind) ?? 0) + 1);
    }
    for (const option of kindSelect.options) counts.delete(option.value);
    const kinds = [...counts.keys()].sort().sort((a, b) => counts.get(b) - counts.get(a));
    addOptions(kindSelect, kinds.map((kind) => [kind, kind]));
    return drawMap();
  }

  const controls = [plot.caption, kindSelect, quantitySelect, plot.projectionSelect];
  return { element: createPanel("Sensor map", controls, plot.element), showSensors };
}
