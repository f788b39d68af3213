// Sensors with their newest readings.

import { getResource, isRecorder } from "./api.js";
import { createFilter } from "./controls.js";
import { createAnchor, createBadge, createElement, createPanel } from "./dom.js";
import {
  formatDuration,
  formatLabel,
  formatPercent,
  formatReading,
  formatValue,
  UNKNOWN,
} from "./format.js";
import { createTable, createTimeColumn } from "./table.js";
import { convertToSeconds } from "./time.js";
import { getLinkTime } from "./time-plot.js";

// A sensor without a radio has the `link` "", and is stored in a group with a name like this.
export function isRadioLink(link) {
  return link !== "" && !link.startsWith("no-radio:");
}

// A retirement can be scheduled. Its time is link time, which stops with the gateway, so the
// browser's clock also counts for a sensor without a current value.
function isRetired({ retired_at: retiredAt }, latest) {
  if (retiredAt === null) return false;
  const end = convertToSeconds(retiredAt);
  const hasReading = latest.timestamp != null;
  if (hasReading && end <= getLinkTime({ latest })) return true;
  return (!hasReading || latest.is_stale) && end <= Date.now() / 1000;
}

// Adds `latest` and `problem`, the reason that a sensor has no current value, or null.
export async function loadSensors(selectors) {
  const [{ sensors }, { readings, unavailable_links: unavailableLinks }] = await Promise.all([
    getResource("sensors", selectors),
    getResource("latest", { ...selectors, partial: true }),
  ]);
  const readingsById = new Map(readings.map((reading) => [reading.sensor_id, reading]));

  const isSource = ({ dam, formula }, link) => formula || link.startsWith(`no-radio:${dam}`);

  function findProblem(sensor, latest) {
    if (isRetired(sensor, latest)) return "Retired";
    const isUnavailable = sensor.link === ""
      ? latest.timestamp == null && unavailableLinks.some((link) => isSource(sensor, link))
      : unavailableLinks.includes(sensor.link);
    if (isUnavailable) return "Unavailable";
    if (latest.timestamp == null) return "No data";
    if (latest.state === "invalid") return "Invalid";
    if (latest.value === null) return "No sample";
    if (latest.is_invalid) return "Invalid";
    if (!latest.is_stale) return null;
    return sensor.link === "" && !sensor.formula ? "Overdue" : "Stale";
  }

  return sensors.map((sensor) => {
    const latest = readingsById.get(sensor.sensor_id) ?? {};
    return { ...sensor, latest, problem: findProblem(sensor, latest) };
  });
}

export function acceptsEntries({ link, formula, problem }) {
  return isRecorder && link === "" && !formula && problem !== "Retired";
}

// Returns how the readings of `sensor` reach the cluster.
export function formatSource({ link, formula, mode }) {
  if (link !== "") return formatLabel(mode);
  return formula ? "Computed" : "Entered";
}

export function renderValue({ latest, unit, problem }) {
  const text = formatReading({ latest, unit });
  if (problem === null && latest.state === "uncertain") {
    return createElement("span", {}, text, " ", createBadge("Time uncertain", "warning"));
  }
  if (problem === null) return text;
  const badge = createBadge(problem, problem === "Retired" ? "" : "warning");
  // An overdue reading is still the last one that was taken.
  const tag = problem === "Overdue" ? "span" : "s";
  const value = latest.value != null && [" ", createElement(tag, {}, text)];
  return createElement("span.stale", {}, badge, value);
}

export function renderDrift(sensor) {
  const isKnown = sensor.drift_score !== null && sensor.problem === null;
  const text = isKnown ? `${sensor.drift_score.toFixed(1)} σ` : UNKNOWN;
  return sensor.is_drifting ? [createBadge("Drifting", "advisory"), isKnown && ` ${text}`] : text;
}

export function renderLoss({ loss, is_weak: isWeak }) {
  return [isWeak && [createBadge("Weak", "warning"), " "], formatPercent(loss)];
}

export function formatRetries(sensor) {
  return formatValue(sensor.retries_per_block);
}

export function formatAirtime(sensor) {
  return formatPercent(sensor.airtime_share, 2);
}

export const SENSOR_COLUMNS = [
  {
    title: "Sensor",
    key: (sensor) => sensor.sensor_id,
    render: (sensor) => createAnchor("sensor", sensor.sensor_id),
  },
  { title: "Kind", key: (sensor) => sensor.kind },
  { title: "Description", style: "text", key: (sensor) => sensor.description },
  {
    title: "Value",
    style: "number",
    key: ({ latest }) => (latest.value == null ? null : Number(latest.value)),
    render: renderValue,
  },
  createTimeColumn("Sampled", ({ latest }) => latest.timestamp),
];

const COLUMNS = [
  ...SENSOR_COLUMNS,
  {
    title: "Age",
    style: "number",
    key: ({ latest }) => latest.age,
    render: ({ latest }) => formatDuration(latest.age),
  },
  { title: "Drift", style: "number", key: (sensor) => sensor.drift_score, render: renderDrift },
  { title: "Coding", key: formatSource },
  { title: "Loss", style: "number", key: (sensor) => sensor.loss, render: renderLoss },
  { title: "Retries", style: "number", key: (row) => row.retries_per_block, render: formatRetries },
  { title: "Airtime", style: "number", key: (row) => row.airtime_share, render: formatAirtime },
];

export function createSensorList() {
  const table = createTable("sensors", COLUMNS, (sensor) => sensor.sensor_id, {
    emptyText: "No sensor matches.",
  });
  const filter = createFilter("sensors-filter", "Filter sensors", () => showSensors(sensors));
  let sensors = [];

  function showSensors(newSensors) {
    sensors = newSensors;
    const isMatch = (sensor) => {
      const { sensor_id: id, kind, description, problem, is_weak: isWeak, link } = sensor;
      const source = link === "" ? formatSource(sensor) : "";
      return filter.isMatch(id, kind, description, problem, isWeak ? "weak" : "", source);
    };
    table.setRows(sensors.filter(isMatch));
  }

  return { element: createPanel("Sensors", [filter.element], table.element), showSensors };
}
