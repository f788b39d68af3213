// The entries of a dialog that a navigation or a node failure interrupted.
//
// A draft is { route, title, subject, entries }. Only a dialog that matches the first three gets
// the entries back.

import { getPendingChange, restorePendingChange } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { formatRoute, getParameter, parseRoute, setParameters } from "./route.js";

const INPUT_SELECTOR = "input, select";

let draft = null;
// The title and subject of each open form, and the route in which it was opened.
const openForms = new Map();
const editedInputs = new WeakSet();

function getRoute() {
  const [view, id] = parseRoute();
  return formatRoute(view, id || null, { zone: null });
}

function readValues(input) {
  if (input.type === "checkbox") return [input.checked ? "yes" : "no"];
  return [...(input.selectedOptions ?? [input])].map(({ value }) => value);
}

function writeValues(input, values) {
  if (input.type === "checkbox") input.checked = values[0] === "yes";
  else if (!input.multiple) input.value = values[0];
  else for (const option of input.options) option.selected = values.includes(option.value);
  for (const type of ["input", "change"]) input.dispatchEvent(new Event(type, { bubbles: true }));
}

function renderDraft({ route, title, entries }) {
  const text = entries.map(([label, values]) => `${label}: ${values.join(", ")}`).join(" · ");
  return [
    createElement("a", { href: `#${route.slice(1)}` }, title),
    " was interrupted. Open it again to continue with your entries. ",
    createElement("strong", {}, text),
    " ",
    createButton("Discard", () => setDraft(null)),
  ];
}

function setDraft(newDraft) {
  document.getElementById("draft")?.replaceChildren(...(newDraft ? renderDraft(newDraft) : []));
  draft = newDraft;
}

function isDraftOf({ route, title, subject }) {
  return draft?.route === route && draft.title === title && draft.subject === subject;
}

function saveDraft(form) {
  const inputs = [...form.querySelectorAll(INPUT_SELECTOR)];
  if (!inputs.some((input) => editedInputs.has(input))) return;
  // The initial times follow the plot, so they would differ when the form is opened again.
  const isTime = (input) => input.matches(".time-field :not([hidden])") && input.value !== "";
  const entries = inputs.filter((input) => editedInputs.has(input) || isTime(input))
    .map((input) => [input.ariaLabel, readValues(input)]);
  setDraft({ ...openForms.get(form), entries });
}

// Fills a visible `form` from its draft, and tracks the user's entries until `releaseForm`.
export function trackForm(form, title, subject) {
  const identity = { route: getRoute(), title, subject: JSON.stringify(subject) };
  const discardDraft = () => isDraftOf(identity) && setDraft(null);
  openForms.set(form, identity);
  form.addEventListener("input", ({ target }) => editedInputs.add(target));
  for (const [label, values] of isDraftOf(identity) ? draft.entries : []) {
    // An entry can change which inputs the form has.
    const input = [...form.querySelectorAll(INPUT_SELECTOR)].find((candidate) =>
      candidate.ariaLabel === label && !candidate.readOnly && candidate.checkVisibility()
    );
    if (input) writeValues(input, values);
  }
  discardDraft();

  function releaseForm(isInterrupted) {
    if (isInterrupted) saveDraft(form);
    openForms.delete(form);
  }

  return { discardDraft, releaseForm };
}

// Puts the draft in the URL, from which the page that replaces this one takes it. With it goes
// the change whose outcome is unknown, so that submitting it again there applies it once.
export function exportDraft() {
  for (const form of openForms.keys()) saveDraft(form);
  setParameters({ draft: draft && JSON.stringify({ ...draft, change: getPendingChange() }) });
}

export function importDraft() {
  try {
    setDraft(JSON.parse(getParameter("draft")));
    restorePendingChange(draft?.change ?? null);
  } catch {
    setDraft(null);
  }
  setParameters({ draft: null });
}
