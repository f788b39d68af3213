// The dialogs that create, change and delete an alarm rule.

import { SEVERITIES } from "./alarm-list.js";
import { formatUrl, sendRequest } from "./api.js";
import {
  createField,
  createSelectField,
  createTextField,
  FieldError,
  openDialog,
  openNotice,
  readNumber,
} from "./dialog.js";
import { createCaption, createElement } from "./dom.js";
import { formatLabel, formatSentence } from "./format.js";
import { LIMIT_LABELS, PARAMETER_LABELS, SELECTORS } from "./rule-labels.js";
import { confirmRuleEdit } from "./rule-preview.js";

// The revision of a rule that does not exist yet.
export const NEW_REVISION = "new";
const NAME_PATTERN = /^[A-Za-z0-9][\w.@-]{0,63}$/;
const PARAMETERS = {
  limit: ["low", "high", "low_low", "high_high", "hysteresis", "persistence_seconds"],
  rate_of_change: ["max_change", "window_seconds", "hysteresis", "persistence_seconds", "severity"],
  no_data: ["timeout_seconds", "severity"],
  dead_link: ["timeout_seconds", "severity"],
  drift: ["persistence_seconds", "severity"],
};
const REQUIRED_PARAMETERS = ["max_change", "window_seconds"];

// `current` is the limit now in force for the rule's sensor, if it has one.
function createLimitField(name, rule, current) {
  const label = LIMIT_LABELS[name];
  const isInherited = current !== undefined && current.rule !== rule.name;
  const placeholder = isInherited ? `Inherited: ${current.value ?? "off"}` : "Inherited";
  const input = createElement("input", {
    name,
    value: rule[name] === "off" ? "" : rule[name] ?? "",
  });
  const checkbox = createElement("input", {
    type: "checkbox",
    ariaLabel: `${label} off`,
    checked: rule[name] === "off",
  });
  checkbox.onchange = () => {
    input.disabled = checkbox.checked;
    input.placeholder = checkbox.checked ? "Switched off" : placeholder;
  };
  checkbox.onchange();
  return createElement(
    "div.limit-field",
    {},
    createField(label, input),
    createElement("label", {}, "Off", checkbox),
  );
}

function createParameterField(name, rule, limits) {
  if (name in LIMIT_LABELS) return createLimitField(name, rule, limits[name]);
  if (name === "severity") {
    const options = ["", ...SEVERITIES].map((value) => [value, formatLabel(value || "default")]);
    return createSelectField("Severity", name, options, rule.severity);
  }
  const required = REQUIRED_PARAMETERS.includes(name);
  return createTextField(PARAMETER_LABELS[name], name, rule[name], {
    required,
    placeholder: required ? "" : "Default",
  });
}

function readParameter(input) {
  if (input.name === "severity") return input.value || null;
  return input.disabled ? "off" : readNumber(input);
}

// An empty parameter is omitted, and so takes the server's default.
function readRule({ elements }) {
  if (!NAME_PATTERN.test(elements.name.value)) {
    throw new FieldError(
      "name",
      "The name must begin with a letter or digit, and can have up to 64 of " +
        "A–Z, 0–9 and _ . @ - without spaces.",
    );
  }
  const entries = [
    ...["name", "type", ...SELECTORS].map((name) => [name, elements[name].value || null]),
    ...PARAMETERS[elements.type.value].map((name) => [name, readParameter(elements[name])]),
    ["enabled", elements.enabled.checked],
  ];
  return Object.fromEntries(entries.filter(([, value]) => value !== null));
}

// Saving fails unless the rule still has `revision`. `limits` are those in force for the sensor on
// whose page the form is opened. The form can then change the rule of that sensor only.
export function openRuleForm(rule, revision, limits = null) {
  const isNew = revision === NEW_REVISION;
  const types = Object.keys(PARAMETERS).filter((type) => limits === null || type !== "dead_link");
  const typeField = createSelectField(
    "Type",
    "type",
    types.map((type) => [type, formatLabel(type)]),
    rule.type,
  );
  const parameters = createElement("div.fields");
  const showParameters = (type) =>
    parameters.replaceChildren(
      ...PARAMETERS[type].map((name) =>
        createParameterField(name, type === rule.type ? rule : {}, limits ?? {})
      ),
    );
  typeField.onchange = ({ target }) => showParameters(target.value);
  showParameters(rule.type);
  const selectors = SELECTORS.map((name) =>
    createTextField(formatLabel(name), name, rule[name], { placeholder: "Any" })
  );
  const content = [
    createElement(
      "div.fields",
      {},
      createTextField("Name", "name", rule.name, { readOnly: !isNew }),
      typeField,
    ),
    createElement("div.fields", { hidden: limits !== null }, selectors),
    limits !== null && createCaption(`This rule applies to ${rule.sensor} only.`),
    parameters,
    createField(
      "Enabled (a disabled rule exempts its sensors from broader rules)",
      createElement("input", { name: "enabled", type: "checkbox", checked: rule.enabled ?? true }),
    ),
  ];
  openDialog(isNew ? "New rule" : `Edit ${rule.name}`, content, "Review", (form, signal) => {
    const edited = readRule(form);
    const edit = { put: [edited], revisions: { [edited.name]: revision } };
    return confirmRuleEdit(
      `Save ${edited.name}?`,
      "Save",
      edit,
      () => sendRequest("POST", formatUrl("alarms/rules", { revision }), edited),
      signal,
    );
  }, rule.name);
}

export function confirmRuleDeletion({ name }, revision) {
  const title = `Delete ${name}?`;
  const edit = { delete: [name], revisions: { [name]: revision } };
  const url = formatUrl(`alarms/rules/${encodeURIComponent(name)}`, { revision });
  confirmRuleEdit(title, "Delete", edit, () => sendRequest("DELETE", url))
    .catch((error) =>
      openNotice(title, createElement("p.error", {}, formatSentence(error.message)))
    );
}
