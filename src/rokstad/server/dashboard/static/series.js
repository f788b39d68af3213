// Loads the readings of a range of time, at a step that suits a plot.

import { getResource } from "./api.js";
import { formatDuration } from "./format.js";
import { getParameter } from "./route.js";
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

// Returns the runs of consecutive rows that satisfy `predicate`.
export function findRuns(rows, predicate) {
  const runs = [];
  rows.forEach((row, index) => {
    if (!predicate(row)) return;
    if (index === 0 || !predicate(rows[index - 1])) runs.push([]);
    runs.at(-1).push(row);
  });
  return runs;
}

// The seconds between a slow sensor's samples are no gap. One missed sample leaves nearly two
// sampling intervals empty, and jitter little more than one.
function removeSamplingPauses(rows, intervalSeconds) {
  if (intervalSeconds === 1) return rows;
  const isEmpty = (row) => row.ok_count + row.undecoded_count + row.lost_count === 0;
  const pauses = findRuns(rows, isEmpty).filter((run) =>
    run.at(-1).end - run[0].start < 1.5 * intervalSeconds
  );
  const removed = new Set(pauses.flat());
  return rows.filter((row) => !removed.has(row)).map((row) =>
    isEmpty(row) ? row : { ...row, no_reading_count: 0 }
  );
}

// `getRows(sensor)` returns a sensor's intervals, each with its `start` and `end` in seconds.
// `getPoints(sensor)` returns them as `positionRows` does.
export async function loadSeries(sensors, range, minimumStep = 1) {
  const unit = getParameter("step");
  const isCalendar = unit === "day" || unit === "month";
  const grid = isCalendar ? createCalendarGrid(unit) : createFixedGrid(range, minimumStep);
  const query = {
    sensor: sensors.map((sensor) => sensor.sensor_id),
    ...createGridQuery(grid, range),
  };
  const { readings } = await getResource("readings", { ...query, format: "json" });
  const rows = readings.map((row) => {
    const start = convertToSeconds(row.timestamp);
    return { ...row, start, end: grid.getEdge(start, 1) };
  });
  const isAggregated = isCalendar ||
    (range[1] - range[0]) * sensors.length > MAX_DOWNLOAD_ROW_COUNT;
  const csvRows = isAggregated ? {} : { step: null, column: ["flag", "note"] };
  const getRows = ({ sensor_id: id, interval_seconds: intervalSeconds }) =>
    removeSamplingPauses(rows.filter((row) => row.sensor_id === id), intervalSeconds);
  return {
    isEveryReading: query.step === 1,
    getRows,
    getPoints: (sensor) => positionRows(getRows(sensor), grid, range),
    description: grid.description,
    csvQuery: { ...query, ...csvRows },
  };
}
