// Loads the readings of a range of time, at a step that suits a plot.

import { CSV_DIALECT, getResource } from "./api.js";
import { formatDuration } from "./format.js";
import { convertToSeconds, convertToTimestamp, DAY, HOUR } from "./time.js";

const MAX_POINT_COUNT = 1200;
const STEPS = [1, 2, 5, 10, 30, 60, 300, 900, HOUR, 3 * HOUR, 12 * HOUR];
// A spreadsheet holds about a million rows.
const MAX_DOWNLOAD_ROW_COUNT = 1e6;

function chooseStep(span) {
  const minimum = span / MAX_POINT_COUNT;
  return STEPS.find((step) => step >= minimum) ?? DAY * Math.ceil(minimum / DAY);
}

// `getRows(id)` returns a sensor's intervals, each with its `start` and `end` in seconds.
export async function loadSeries(ids, [start, end]) {
  const step = chooseStep(end - start);
  const query = {
    sensor: ids,
    start: convertToTimestamp(Math.floor(start / step) * step),
    end: convertToTimestamp(Math.ceil(end / step) * step),
    step,
  };
  const { readings } = await getResource("readings", { ...query, format: "json" });
  const rows = readings.map((row) => {
    const start = convertToSeconds(row.timestamp);
    return { ...row, start, end: start + step };
  });
  const isLarge = (end - start) * ids.length > MAX_DOWNLOAD_ROW_COUNT;
  return {
    query,
    getRows: (id) => rows.filter((row) => row.sensor_id === id),
    description: step > 1 ? `Means over ${formatDuration(step)}` : "Every reading",
    csvQuery: { ...query, step: isLarge ? step : null, format: "csv", dialect: CSV_DIALECT },
  };
}
