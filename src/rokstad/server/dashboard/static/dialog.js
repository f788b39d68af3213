// Modal forms and their fields.

import { createButton, createElement, createErrorMessage } from "./dom.js";
import { formatSentence } from "./format.js";
import {
  convertFromLocal,
  convertToSeconds,
  convertToTimestamp,
  formatInstant,
  getTimeZone,
} from "./time.js";

const DECIMAL_PATTERN = /^[+-]?(\d+[.,]?\d*|[.,]\d+)(e[+-]?\d+)?$/i;
// The comma of such a number may be a thousands separator.
const AMBIGUOUS_PATTERN = /^[+-]?[1-9]\d{0,2},\d{3}$/;

// An error of the form input whose name is `field`.
export class FieldError extends Error {
  constructor(field, message) {
    super(message);
    this.field = field;
  }
}

export function createField(label, input) {
  return createElement("label", {}, label, Object.assign(input, { ariaLabel: label }));
}

export function createTextField(label, name, value = null, properties = {}) {
  // A text input drops line breaks, which must not count as a change by the user.
  const defaultValue = String(value ?? "").replace(/[\r\n]+/g, " ");
  return createField(label, createElement("input", { name, defaultValue, ...properties }));
}

// `options` is an array of [value, label] pairs.
export function createSelectField(label, name, options, selected = null) {
  const elements = options.map(([value, text]) =>
    new Option(text, value, false, value === selected)
  );
  return createField(label, createElement("select", { name }, elements));
}

// `range` holds the initial start and end, in seconds or null.
export function createRangeFields(range) {
  const fields = [["start", "From"], ["end", "Until"]].map(([name, label], index) => {
    const seconds = range[index];
    const value = seconds === null ? "" : formatInstant(seconds).replace(" ", "T");
    const bounds = { min: "1970-01-02T00:00", max: "9999-01-01T00:00" };
    const properties = { type: "datetime-local", step: 1, required: true, ...bounds };
    const input = createElement("input", { ...properties, name, value });
    // The text of a repeated local time does not identify its instant.
    input.initial = { value: input.value, seconds };
    return createField(`${label} (${getTimeZone()})`, input);
  });
  return createElement("div.fields", {}, fields);
}

// Returns the `start` and `end` of the fields of `createRangeFields`, as timestamps.
export function readRange(form) {
  const [start, end] = [form.elements.start, form.elements.end].map(({ value, initial }) =>
    value === initial.value ? initial.seconds : convertFromLocal(convertToSeconds(`${value}Z`))
  );
  if (start >= end) throw new FieldError("end", "Until must be later than From.");
  return { start: convertToTimestamp(start), end: convertToTimestamp(end) };
}

// Returns the number in a text input, or null if it is empty. An input of type "number" is not
// usable: depending on the browser's language, it drops a decimal comma while the user types.
export function readNumber({ name, ariaLabel, value }) {
  const text = value.trim().replace("−", "-");
  if (text === "") return null;
  const number = Number(text.replace(",", "."));
  if (!DECIMAL_PATTERN.test(text) || !Number.isFinite(number)) {
    const expected = "a number such as 17.5, without a unit or thousands separators";
    throw new FieldError(name, `${ariaLabel} must be ${expected}. You entered “${text}”.`);
  }
  if (AMBIGUOUS_PATTERN.test(text)) {
    const choices = `${number} or ${text.replace(",", "")}`;
    throw new FieldError(
      name,
      `${ariaLabel}: “${text}” can be read in two ways. Enter ${choices}.`,
    );
  }
  return number;
}

// Shows a modal form, which closes once `submit(form)` resolves to anything but false.
// If `submit` rejects, the form shows the error and focuses the input that `error.field` names.
// The returned promise tells whether the form was submitted.
export function openDialog(title, content, submitLabel, submit) {
  const message = createErrorMessage();
  const submitButton = createElement("button.primary", {}, submitLabel);

  function showError(error) {
    message.textContent = error ? formatSentence(error.message) : "";
    for (const input of form.elements) {
      const isInvalid = input.name === error?.field;
      input.ariaInvalid = isInvalid ? "true" : null;
      if (isInvalid) input.focus();
    }
  }

  async function onsubmit(event) {
    event.preventDefault();
    // The `disabled` attribute would remove the keyboard focus.
    if (submitButton.ariaDisabled) return;
    submitButton.ariaDisabled = "true";
    showError(null);
    try {
      if ((await submit(form)) !== false) dialog.close("submitted");
    } catch (error) {
      showError(error);
    }
    submitButton.ariaDisabled = null;
  }

  const cancelButton = createButton(submit ? "Cancel" : "Close", () => dialog.close());
  const buttons = createElement("div.toolbar", {}, cancelButton, submit && submitButton);
  const heading = createElement("h2", {}, title);
  const form = createElement("form", { onsubmit }, heading, content, message, buttons);
  const dialog = createElement("dialog", { ariaLabel: title }, form);
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "submitted");
    };
  });
}

export function openNotice(title, content) {
  return openDialog(title, content, null, null);
}
