// Form fields for instants, in the displayed time zone.

import { createField, FieldError } from "./dialog.js";
import { createElement } from "./dom.js";
import {
  convertToSeconds,
  convertToTimestamp,
  formatInstant,
  formatOffset,
  getTimeZone,
  listInstants,
} from "./time.js";

const BOUNDS = { min: "1900-01-01T00:00", max: "9999-01-01T00:00" };

function listEnteredInstants({ value, validity }) {
  return value && validity.valid ? listInstants(convertToSeconds(`${value}Z`)) : [];
}

// `seconds` is the initial instant, or null. For a local time that occurs twice, the field offers
// both UTC offsets, and keeps the one that it had before the edit.
export function createTimeField(label, name, seconds = null, properties = {}) {
  const value = seconds === null ? "" : formatInstant(seconds).replace(" ", "T");
  const type = "datetime-local";
  const input = createElement("input", { type, ...BOUNDS, ...properties, name, value });
  const ariaLabel = `UTC offset of ${label}`;
  const select = createElement("select", { name: `${name}-offset`, ariaLabel });
  let offset = seconds === null ? null : formatOffset(seconds);

  function updateOffsets() {
    const offsets = listEnteredInstants(input).map(formatOffset);
    select.replaceChildren(
      ...offsets.map((text) => new Option(text, text, false, text === offset)),
    );
    select.hidden = offsets.length < 2;
  }

  input.oninput = updateOffsets;
  select.onchange = () => (offset = select.value);
  updateOffsets();
  return createElement(
    "div.time-field",
    {},
    createField(`${label} (${getTimeZone()})`, input),
    select,
  );
}

// Returns the timestamp in the field `name` of `createTimeField`, or null if it is empty.
export function readTime({ elements }, name) {
  const input = elements[name];
  if (input.value === "") return null;
  const seconds = listEnteredInstants(input)[elements[`${name}-offset`].selectedIndex];
  if (seconds !== undefined) return convertToTimestamp(seconds);
  const time = input.value.replace("T", " ");
  throw new FieldError(name, `${time} does not exist in ${getTimeZone()}: the clocks skip it.`);
}

// `range` holds the initial start and end, in seconds or null.
export function createRangeFields(range) {
  const [start, end] = range;
  const properties = { step: 1, required: true };
  return createElement("div.fields", {}, [
    createTimeField("From", "start", start, properties),
    createTimeField("Until", "end", end, properties),
  ]);
}

// Returns the `start` and `end` of the fields of `createRangeFields`, as timestamps.
export function readRange(form) {
  const [start, end] = ["start", "end"].map((name) => readTime(form, name));
  if (start >= end) throw new FieldError("end", "Until must be later than From.");
  return { start, end };
}
