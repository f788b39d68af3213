// A Plotly axis of time. Plotly's date axes have no time zones, and would fold the hour that
// repeats when summer time ends. This axis is linear in seconds, with labels in the displayed zone.

import { AXIS } from "./plotting.js";
import { convertFromLocal, convertToLocal, DAY, formatInstant, getTimeZone, HOUR } from "./time.js";

const MIN_TICK_SPACING_PIXELS = 110;
const TICK_SECONDS = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800]
  .concat([1, 2, 3, 6, 12].map((hourCount) => hourCount * HOUR))
  .concat([1, 2, 4, 7, 14].map((dayCount) => dayCount * DAY));
const TICK_MONTHS = [1, 2, 3, 6];

function listMultiples(step, start, end) {
  const first = Math.ceil(start / step);
  return Array.from(
    { length: Math.floor(end / step) - first + 1 },
    (_, index) => (first + index) * step,
  );
}

function listMonthTicks(start, end, minimumSeconds) {
  const minimum = minimumSeconds / (31 * DAY);
  const step = TICK_MONTHS.find((count) => count >= minimum) ?? 12 * Math.ceil(minimum / 12);
  const [first, last] = [start, end].map((seconds) => {
    const date = new Date(1000 * convertToLocal(seconds));
    return 12 * (date.getUTCFullYear() - 1970) + date.getUTCMonth();
  });
  return listMultiples(step, first, last).map((month) =>
    convertFromLocal(Date.UTC(1970, month) / 1000)
  );
}

function listTicks(start, end, step) {
  const [localStart, localEnd] = [start, end].map(convertToLocal);
  if (step > HOUR) return listMultiples(step, localStart, localEnd).map(convertFromLocal);
  const offset = localStart - start;
  return listMultiples(step, localStart, end + offset).map((seconds) => seconds - offset);
}

// A tick of less than a day shows its date only if that differs from the previous tick's.
function formatTicks(ticks, step) {
  const labels = ticks.map((seconds) => formatInstant(seconds).split(" "));
  return labels.map(([date, time], index) => {
    if (step === undefined) return date.slice(0, 7);
    if (step >= DAY) return date;
    return (step < 60 ? time : time.slice(0, 5)) +
      (date === labels[index - 1]?.[0] ? "" : `<br>${date}`);
  });
}

export function createTimeAxis(range, widthPixels) {
  const [start, end] = range;
  const minimum = (end - start) / Math.max(widthPixels / MIN_TICK_SPACING_PIXELS, 3);
  const step = TICK_SECONDS.find((seconds) => seconds >= minimum);
  const ticks = step ? listTicks(start, end, step) : listMonthTicks(start, end, minimum);
  return {
    ...AXIS,
    type: "linear",
    range: [start, end],
    title: { text: getTimeZone(), standoff: 0, font: { size: 11 } },
    tickvals: ticks,
    ticktext: formatTicks(ticks, step),
    // The title could only show Unix seconds, so each trace gives the time itself.
    unifiedhovertitle: { text: getTimeZone() },
  };
}
