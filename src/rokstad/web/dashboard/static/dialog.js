// Modal forms and their fields.

import { takeRunningChange } from "./api.js";
import { createButton, createElement, createErrorMessage } from "./dom.js";
import { trackForm } from "./drafts.js";
import { formatSentence } from "./format.js";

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

// A change that was sent cannot be cancelled, so the user is told its outcome.
function reportSentChange(title, request) {
  const text = "The change was already sent, so it could not be cancelled.";
  const outcome = createElement("p", { role: "status" }, "Waiting for the result…");
  let notice = null;

  function showOutcome(message) {
    outcome.textContent = message;
    if (notice !== null) return;
    notice = openNotice(title, [createElement("p", {}, text), outcome]).then(() => (notice = null));
  }

  showOutcome(outcome.textContent);
  request.then(() => "It was saved.", (error) => {
    const result = error.status < 500 ? "It was not saved." : "It may have been saved.";
    return `${result} ${formatSentence(error.message)}`;
  }).then(showOutcome);
}

// Shows a modal form, which closes once `submit(form, signal)` resolves to anything but false.
// Closing the form aborts `signal`, which `submit` must check before any step that follows a wait.
// If `submit` rejects, the form shows the error and focuses the input that `error.field` names.
// Leaving the view closes the form, which would otherwise act on something that is not shown.
// `subject` identifies what the form acts on, if the view and `title` do not.
// The returned promise tells whether the form was submitted.
export function openDialog(title, content, submitLabel, submit, subject = null) {
  const message = createErrorMessage();
  const submitButton = createElement("button.primary", {}, submitLabel);
  const controller = new AbortController();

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
      if ((await submit(form, controller.signal)) !== false) {
        discardDraft();
        dialog.close("submitted");
      }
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
  const { discardDraft, releaseForm } = trackForm(form, title, subject);
  const interruptDialog = () => dialog.close("interrupted");
  if (submit) addEventListener("hashchange", interruptDialog);
  return new Promise((resolve) => {
    dialog.onclose = () => {
      const isSubmitted = dialog.returnValue === "submitted";
      // A user who cancels while the node is failing had no way to submit.
      const isForced = dialog.returnValue === "interrupted" || document.body.matches(".outdated");
      releaseForm(isForced && !isSubmitted);
      removeEventListener("hashchange", interruptDialog);
      dialog.remove();
      controller.abort();
      const request = submitButton.ariaDisabled && takeRunningChange();
      if (request) reportSentChange(title, request);
      resolve(isSubmitted);
    };
  });
}

export function openNotice(title, content) {
  return openDialog(title, content, null, null);
}
