// Loads the readings of a range of time, at a step that suits a plot.

import { getResource } from "./api.js";
import { formatDuration } from "./format.js";
import { getParameter } from "./route.js";
import { insertBreaks, removeSamplingPauses } from "./sampling-gaps.js";
import {
  convertFromLocal,
  convertToLocal,
  convertToSeconds,
  convertToTimestamp,
  DAY,
  getTimeZone,
  HOUR,
} from "./time.js";

const MAX_POINT_COUNT = 1200;
// With fewer intervals in the range, each is drawn over its whole length.
const MIN_POINT_COUNT = 20;
const STEPS = [1, 2, 5, 10, 30, 60, 300, 900, HOUR, 3 * HOUR, 12 * HOUR];
// A spreadsheet holds about a million rows.
const MAX_DOWNLOAD_ROW_COUNT = 1e6;
// The values of the URL parameter "step".
export const STEP_OPTIONS = [["", "Auto step"], ["day", "By day"], ["month", "By month"]];

// A grid has the `parameters` that select it in a query, and `getEdge(seconds, offset)`, which
// returns the start of the interval `offset` after the one that contains `seconds`.
export function createFixedGrid([start, end], minimumStep) {
  const minimum = Math.max((end - start) / MAX_POINT_COUNT, minimumStep);
  const step = STEPS.find((step) => step >= minimum) ?? DAY * Math.ceil(minimum / DAY);
  return {
    parameters: { step },
    description: step > 1 ? `Means over ${formatDuration(step)}` : "Every reading",
    getEdge: (seconds, offset) => (Math.floor(seconds / step) + offset) * step,
  };
}

export function createCalendarGrid(unit) {
  function getEdge(seconds, offset) {
    const date = new Date(1000 * convertToLocal(seconds));
    const [month, day] = unit === "day"
      ? [date.getUTCMonth(), date.getUTCDate() + offset]
      : [date.getUTCMonth() + offset, 1];
    return convertFromLocal(Date.UTC(date.getUTCFullYear(), month, day) / 1000);
  }

  return {
    parameters: { step: unit, timezone: getTimeZone() },
    description: `Means per calendar ${unit}`,
    getEdge,
  };
}

// Returns the query parameters for the whole intervals of `grid` that overlap a range.
export function createGridQuery(grid, [start, end]) {
  return {
    ...grid.parameters,
    start: convertToTimestamp(grid.getEdge(start, 0)),
    end: convertToTimestamp(grid.getEdge(end - 1, 1)),
  };
}

// Returns `rows` with the time `x` at which each is plotted. A calendar or a long interval gets a
// point at each end of its visible part, since its start can be far outside `range`.
export function positionRows(rows, grid, [start, end]) {
  const { step } = grid.parameters;
  const isDense = typeof step === "number" &&
    (step === 1 || (end - start) / step >= MIN_POINT_COUNT);
  return rows.flatMap((row) => {
    if (isDense) return { ...row, x: row.start };
    const times = [Math.max(row.start, start), Math.min(grid.getEdge(row.start, 1) - 1, end)];
    return times.map((x) => ({ ...row, x }));
  });
}

// Returns those of a sensor's `installations` that overlap a range, or else the last one.
export function selectInstallations(installations, [start, end]) {
  const overlapping = installations.filter((each) =>
    (each.start === null || convertToSeconds(each.start) < end) &&
    (each.end === null || convertToSeconds(each.end) > start)
  );
  return overlapping.length > 0 ? overlapping : installations.slice(-1);
}

function countRows(intervals) {
  const states = ["ok", "no_reading", "undecoded", "lost", "invalid"];
  return intervals.flatMap((row) => states.map((state) => row[`${state}_count`] ?? 0))
    .reduce((sum, count) => sum + count, 0);
}

// Returns a reading as the interval of its second.
function convertToInterval(reading) {
  const state = reading.is_invalid ? "invalid" : reading.state;
  const value = state === "invalid" ? null : reading.value;
  const counts = { ok_count: 0, no_reading_count: 0, undecoded_count: 0, lost_count: 0 };
  if (value !== null) counts.ok_count = 1;
  return { ...reading, ...counts, [`${state}_count`]: 1, min: value, mean: value, max: value };
}

// Resolves to the grid and its intervals. The few readings of sensors without a radio are loaded
// one by one instead, so that each is drawn with its own time and value.
async function loadIntervals(sensors, range, minimumStep) {
  const unit = getParameter("step");
  const isCalendar = unit === "day" || unit === "month";
  const grid = isCalendar ? createCalendarGrid(unit) : createFixedGrid(range, minimumStep ?? 1);
  const query = { sensor: sensors.map((sensor) => sensor.sensor_id), format: "json" };
  const { readings } = await getResource("readings", { ...query, ...createGridQuery(grid, range) });
  const isSparse = sensors.every(({ link }) => link === "") &&
    countRows(readings) <= MAX_POINT_COUNT * sensors.length;
  if (!isSparse || isCalendar || minimumStep !== null) return { grid, isCalendar, readings };
  const [start, end] = range.map(convertToTimestamp);
  const column = ["is_invalid", "time_error_seconds"];
  const exact = await getResource("readings", { ...query, start, end, column });
  return { grid: createFixedGrid([0, 1], 1), readings: exact.readings.map(convertToInterval) };
}

// `splitByUnit(sensor)` returns a copy of `sensor` for each unit that it had in the range, newest
// first. `getRows(sensor)` returns its intervals, each with its `start` and `end` in seconds. Only
// those wholly in `sensor.unit` have values. `getPoints(sensor)` returns them as `positionRows` does.
export async function loadSeries(sensors, range, minimumStep = null) {
  const ids = sensors.map((sensor) => sensor.sensor_id);
  const [{ grid, isCalendar, readings }, { installations }] = await Promise.all([
    loadIntervals(sensors, range, minimumStep),
    getResource("installations", { sensor: ids }),
  ]);
  const query = { sensor: ids, ...createGridQuery(grid, range) };
  const rows = readings.map((row) => {
    const start = convertToSeconds(row.timestamp);
    return { ...row, start, end: grid.getEdge(start, 1) };
  });
  const rowCount = sensors.every(({ link }) => link === "")
    ? countRows(readings)
    : (range[1] - range[0]) * sensors.length;
  const isAggregated = isCalendar || rowCount > MAX_DOWNLOAD_ROW_COUNT;
  const csvRows = isAggregated
    ? {}
    : { step: null, column: ["flag", "note", "time_error_seconds"] };
  const listInstallations = ({ sensor_id: id }) =>
    installations.filter((each) => each.sensor_id === id);

  function splitByUnit(sensor) {
    const selected = selectInstallations(listInstallations(sensor), range).reverse();
    return [...new Set(selected.map(({ unit }) => unit))].map((unit) => {
      const bounds = selected.filter((each) => each.unit === unit).map((each) => each.error_bound);
      return { ...sensor, unit, error_bound: Math.min(...bounds) };
    });
  }

  function getRows(sensor) {
    const ownInstallations = listInstallations(sensor);
    const ownRows = rows.filter((row) => row.sensor_id === sensor.sensor_id).map((row) => {
      const selected = selectInstallations(ownInstallations, [row.start, row.end]);
      const hasOtherUnit = selected.some(({ unit }) => unit !== sensor.unit);
      const intervalSeconds = Math.max(...selected.map((each) => each.interval_seconds));
      return { ...row, intervalSeconds, ...(hasOtherUnit && { min: null, mean: null, max: null }) };
    });
    return removeSamplingPauses(ownRows);
  }

  return {
    isEveryReading: query.step === 1,
    splitByUnit,
    getRows,
    getPoints: (sensor) => positionRows(insertBreaks(getRows(sensor)), grid, range),
    description: grid.description,
    csvQuery: { ...query, ...csvRows },
  };
}
