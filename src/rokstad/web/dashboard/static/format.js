// Formatting of numbers. An unknown quantity is a dash, never zero.

export const UNKNOWN = "–";

const countFormat = new Intl.NumberFormat("en");

export function formatCount(count, noun) {
  if (count == null) return UNKNOWN;
  return countFormat.format(count) + (noun ? ` ${noun}${count === 1 ? "" : "s"}` : "");
}

// Returns the number of decimals that keeps a value within its error bound. Quantization leaves
// only a thousandth of the bound for rounding. For an exact value, that is Infinity.
export function countDecimals({ error_bound: bound }) {
  return Math.max(Math.ceil(Math.log10(500 / bound)), 0);
}

export function formatExact(value) {
  return `${Number(value)}`;
}

// Returns whether `value` has no error but that of float64 arithmetic at `decimalCount` decimals.
function isRoundingOnly(value, decimalCount) {
  return decimalCount > 15 - Math.log10(Math.abs(value) || 1);
}

export function formatValue(value, decimalCount = 2) {
  if (value == null) return UNKNOWN;
  if (decimalCount === Infinity) return formatExact(value);
  return isRoundingOnly(value, decimalCount) || decimalCount > 100
    ? formatExact(Number(value).toPrecision(10))
    : Number(value).toFixed(decimalCount);
}

export function formatReading({ latest, unit }) {
  return latest.value == null
    ? UNKNOWN
    : `${formatValue(latest.value, countDecimals(latest))} ${unit}`.trim();
}

export function formatPercent(fraction, decimalCount = 1) {
  return fraction == null ? UNKNOWN : `${(100 * fraction).toFixed(decimalCount)} %`;
}

export function formatDuration(seconds) {
  if (seconds == null) return UNKNOWN;
  if (seconds < 180) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${(seconds / 3600).toFixed(1)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

export function formatLabel(identifier) {
  return identifier[0].toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}

// The API's messages begin in lower case and have no full stop.
export function formatSentence(message) {
  return message.charAt(0).toUpperCase() + message.slice(1).replace(/\.?$/, ".");
}

export function formatKind({ kind, unit }) {
  return unit && unit !== kind ? `${kind} (${unit})` : kind;
}

// Returns a suffix for the time of a reading or an interval, which is empty if that is exact.
export function formatTimeError({ time_error_seconds: seconds }) {
  if (seconds == null) return "";
  return seconds === "Infinity" ? " (time unknown)" : ` ± ${formatDuration(seconds)}`;
}
