// Times in the displayed time zone. An instant is in seconds since the epoch. "Local seconds" are
// the instant at which a clock in UTC shows the same date and time as the displayed zone's clock.

import { UNKNOWN } from "./format.js";

export const HOUR = 3600;
export const DAY = 24 * HOUR;

let timeZone = "UTC";
let timeFormat = createTimeFormat(timeZone);

function createTimeFormat(timeZone) {
  // The Swedish format is that of ISO 8601, with a space between date and time.
  return new Intl.DateTimeFormat("sv", { timeZone, dateStyle: "short", timeStyle: "medium" });
}

export function getTimeZone() {
  return timeZone;
}

// Throws a RangeError if the browser does not know `name`.
export function setTimeZone(name) {
  timeFormat = createTimeFormat(name);
  timeZone = name;
}

export function convertToSeconds(timestamp) {
  return Date.parse(timestamp) / 1000;
}

export function convertToTimestamp(seconds) {
  return new Date(1000 * seconds).toISOString().replace(".000", "");
}

export function formatInstant(seconds) {
  return timeFormat.format(1000 * seconds);
}

export function convertToLocal(seconds) {
  return convertToSeconds(`${formatInstant(seconds).padStart(19, "0").replace(" ", "T")}Z`);
}

// Returns the instants for the UTC offsets that apply a day before and a day after `localSeconds`.
function listCandidateInstants(localSeconds) {
  return [localSeconds - DAY, localSeconds + DAY].map((instant) =>
    localSeconds - (convertToLocal(instant) - instant)
  );
}

// Returns the instants that have a local time: two if it is repeated, and none if it is skipped.
export function listInstants(localSeconds) {
  const candidates = new Set(listCandidateInstants(localSeconds));
  return [...candidates].filter((instant) => convertToLocal(instant) === localSeconds);
}

// A repeated local time gives its first instant, and a skipped one moves forward.
export function convertFromLocal(localSeconds) {
  return listInstants(localSeconds)[0] ?? listCandidateInstants(localSeconds)[0];
}

export function formatOffset(seconds) {
  const offsetHours = (convertToLocal(seconds) - Math.floor(seconds)) / HOUR;
  return `UTC${offsetHours < 0 ? "" : "+"}${offsetHours}`;
}

// A local time that occurs twice, at the end of summer time, is followed by its UTC offset.
export function formatTime(timestamp) {
  if (timestamp == null) return UNKNOWN;
  const seconds = Math.floor(convertToSeconds(timestamp));
  const isRepeated = listInstants(convertToLocal(seconds)).length > 1;
  return formatInstant(seconds) + (isRepeated ? ` ${formatOffset(seconds)}` : "");
}
