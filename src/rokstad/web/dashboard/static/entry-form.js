// The forms that enter, correct and withdraw a manual reading.

import { getResource, postResource, requestRefresh } from "./api.js";
import { createTextField, FieldError, openDialog, readNumber } from "./dialog.js";
import { createButton, createCaption, createElement } from "./dom.js";
import { formatExact } from "./format.js";
import { convertToSeconds, convertToTimestamp, formatTime } from "./time.js";
import { createTimeField, readTime } from "./time-fields.js";

const SHOWN_COUNT = 5;
// The number of previous values that show how much a sensor usually changes.
const COMPARED_COUNT = 12;
const UNUSUAL_STEP_FACTOR = 5;
// A change by this share of the value is unusual while there are too few steps to compare it with.
const UNUSUAL_SHARE = 0.5;

function formatChange(change) {
  return `${change < 0 ? "" : "+"}${Number(change.toPrecision(8))}`;
}

// Returns why `value` may be a typing error, or null. `previous` has numbers, the newest first.
function findDoubt({ valid_min: minimum, valid_max: maximum }, value, previous) {
  if (value < (minimum ?? -Infinity) || value > (maximum ?? Infinity)) {
    return `It is outside the valid range, ${minimum ?? "−∞"} to ${maximum ?? "∞"}.`;
  }
  if (previous.length === 0) return null;
  const change = value - previous[0];
  const steps = previous.slice(1).map((each, index) => Math.abs(each - previous[index]));
  const usual = UNUSUAL_STEP_FACTOR * Math.max(0, ...steps);
  const limit = steps.length > 2 && usual > 0
    ? usual
    : Math.max(usual, UNUSUAL_SHARE * Math.abs(previous[0]));
  return Math.abs(change) > limit
    ? `It differs by ${formatChange(change)} from the previous value, ${previous[0]}.`
    : null;
}

// A phone's decimal keypad can lack a minus sign.
function createValueField({ unit }, value) {
  const properties = { required: true, autofocus: true, inputMode: "decimal", autocomplete: "off" };
  const field = createTextField(unit ? `Value (${unit})` : "Value", "value", value, properties);
  const input = field.querySelector("input");

  function negateValue() {
    const text = input.value.trim();
    input.value = /^[-−]/.test(text) ? text.slice(1) : `-${text}`;
    input.dispatchEvent(new Event("input", { bubbles: true }));
    input.focus();
  }

  const button = createButton("±", negateValue, { ariaLabel: "Change the sign" });
  return createElement("div.value-field", {}, field, button);
}

function renderPrevious(entries, unit) {
  if (entries.length === 0) return createCaption("There is no earlier reading.");
  const rows = entries.slice(0, SHOWN_COUNT).map(({ timestamp, value }) => [
    createCaption(formatTime(timestamp)),
    createElement("span", {}, `${formatExact(value)} ${unit}`),
  ]);
  return createElement("div.previous", { ariaLabel: "Previous values", role: "group" }, rows);
}

// Enters a reading of `sensor`, or with `corrected` replaces the value of that entry.
export async function openEntryForm(sensor, corrected = null) {
  const { sensor_id: id, unit } = sensor;
  const change = createElement("p.muted", { role: "status" });
  const history = createElement("div", {}, createCaption("Loading the previous values…"));
  const minute = 60 * Math.floor(Date.now() / 60000);
  const timeField = corrected
    ? createCaption(`Read at ${formatTime(corrected.timestamp)}. The old value stays on record.`)
    : createTimeField("Time", "time", minute, { required: true });
  const valueField = createValueField(sensor, corrected?.value);
  const input = valueField.querySelector("input");
  const reasonField = corrected
    ? createTextField("Reason", "reason", "", { required: true })
    : createTextField("Comment (optional)", "reason");
  const readTimestamp = () => corrected?.timestamp ?? readTime(input.form, "time");
  let previous = [];

  async function loadPrevious(end) {
    const query = { sensor: id, end, limit: 4 * COMPARED_COUNT };
    const { entries } = await getResource("entries", query);
    if (!input.isConnected || end !== readTimestamp()) return;
    const current = entries.filter(({ state }) => state === "current").slice(0, COMPARED_COUNT);
    previous = current.map(({ value }) => Number(value));
    history.replaceChildren(renderPrevious(current, unit));
    showChange();
  }

  async function showPrevious() {
    try {
      await loadPrevious(readTimestamp());
    } catch (error) {
      history.replaceChildren(createCaption(`No previous values: ${error.message}`));
    }
  }

  function showChange() {
    let value = null;
    try {
      value = readNumber(input);
    } catch {
      // The text is incomplete, which only matters when it is submitted.
    }
    const hasChange = value !== null && previous.length > 0;
    change.textContent = hasChange ? `Change: ${formatChange(value - previous[0])} ${unit}` : "";
    change.className = hasChange && findDoubt(sensor, value, previous) ? "error" : "muted";
  }

  async function submitReading({ elements }, signal) {
    const [value, timestamp] = [readNumber(input), readTimestamp()];
    if (value === null) throw new FieldError("value", "Enter a value.");
    const body = {
      readings: [{ sensor_id: id, timestamp, value }],
      correct: corrected !== null,
      reason: elements.reason.value,
      source: "dashboard",
    };
    const saveReading = () => postResource("entries", body).then(requestRefresh);
    await loadPrevious(timestamp);
    if (signal.aborted) return false;
    const doubt = findDoubt(sensor, value, previous);
    if (doubt === null) return saveReading();
    const text = createElement("p", {}, `You entered ${value} ${unit}. ${doubt}`);
    return openDialog("Save this unusual value?", text, "Save this unusual value", saveReading);
  }

  input.oninput = showChange;
  timeField.onchange = showPrevious;
  const content = [valueField, change, history, timeField, reasonField];
  const title = `${corrected ? "Correct" : "Enter"} a reading of ${id}`;
  const result = openDialog(title, content, "Save", submitReading, corrected?.timestamp);
  await showPrevious();
  return result;
}

export function confirmWithdrawal({ sensor_id: id, unit }, { timestamp, value }) {
  const text = `${formatExact(value)} ${unit}, read at ${formatTime(timestamp)}, leaves the ` +
    "series. It stays on record.";
  const content = [
    createElement("p", {}, text),
    createTextField("Reason", "reason", "", { required: true }),
  ];
  const end = convertToTimestamp(convertToSeconds(timestamp) + 1);

  async function withdrawReading({ elements }) {
    const reason = elements.reason.value;
    await postResource("entries/withdrawals", { sensor: id, start: timestamp, end, reason });
    requestRefresh();
  }

  openDialog(`Withdraw this reading of ${id}?`, content, "Withdraw", withdrawReading, timestamp);
}
