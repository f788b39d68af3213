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

// A repeated local time gives its first instant, and a skipped one moves forward.
export function convertFromLocal(localSeconds) {
  const candidates = listCandidateInstants(localSeconds);
  return candidates.find((instant) => convertToLocal(instant) === localSeconds) ?? candidates[0];
}

// A local time that occurs twice, at the end of summer time, is followed by its UTC offset.
export function formatTime(timestamp) {
  if (timestamp == null) return UNKNOWN;
  const seconds = Math.floor(convertToSeconds(timestamp));
  const localSeconds = convertToLocal(seconds);
  const isRepeated = listCandidateInstants(localSeconds).some((instant) =>
    instant !== seconds && convertToLocal(instant) === localSeconds
  );
  const offsetHours = (localSeconds - seconds) / HOUR;
  const suffix = isRepeated ? ` UTC${offsetHours < 0 ? "" : "+"}${offsetHours}` : "";
  return formatInstant(seconds) + suffix;
}
