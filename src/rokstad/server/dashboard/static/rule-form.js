// The dialog that creates or changes an alarm rule.

import { SEVERITIES } from "./alarm-list.js";
import { getResource, requestRefresh, sendRequest } from "./api.js";
import { createField, openDialog, readNumber } from "./dialog.js";
import { createCaption, createElement } from "./dom.js";
import { formatLabel } from "./format.js";

export const SELECTORS = ["dam", "link", "kind", "sensor"];
export const PARAMETER_LABELS = {
  low_low: "LL",
  low: "L",
  high: "H",
  high_high: "HH",
  max_change: "Maximum change",
  window_seconds: "Window (s)",
  timeout_seconds: "Timeout (s)",
  hysteresis: "Hysteresis",
  severity: "Severity",
};
// An empty parameter takes the server's default.
const PARAMETERS = {
  limit: ["low", "high", "low_low", "high_high", "hysteresis"],
  rate_of_change: ["max_change", "window_seconds", "hysteresis", "severity"],
  no_data: ["timeout_seconds", "severity"],
  dead_link: ["timeout_seconds", "severity"],
  drift: ["severity"],
};

function createChoice(name, values, value) {
  const options = values.map((option) => new Option(formatLabel(option || "default"), option));
  return Object.assign(createElement("select", { name }, options), { value });
}

function createParameter(name, rule) {
  const value = rule[name] ?? "";
  const input = name === "severity"
    ? createChoice(name, ["", ...SEVERITIES], value)
    : createElement("input", { name, value, isNumeric: true });
  return createField(PARAMETER_LABELS[name], input);
}

function readRule(form) {
  const inputs = [...form.querySelectorAll("[name]")].filter((input) => input.value !== "");
  const readValue = (input) =>
    input.isNumeric ? readNumber(input) : input.type === "checkbox" ? input.checked : input.value;
  return Object.fromEntries(inputs.map((input) => [input.name, readValue(input)]));
}

// `rule` is an existing rule, or the initial selectors of a new one.
export function openRuleForm(rule) {
  const isNew = rule.name === undefined;
  const createRuleField = (name, properties) =>
    createField(
      formatLabel(name),
      createElement("input", { name, value: rule[name] ?? "", ...properties }),
    );
  const parameters = createElement("div.fields");
  const typeSelect = createChoice("type", Object.keys(PARAMETERS), rule.type ?? "limit");
  typeSelect.onchange = () =>
    parameters.replaceChildren(
      ...PARAMETERS[typeSelect.value].map((name) => createParameter(name, rule)),
    );
  typeSelect.onchange();
  const checked = rule.enabled ?? true;
  const content = [
    createElement("div.fields", {}, [
      createRuleField("name", {
        required: true,
        readOnly: !isNew,
        pattern: "[A-Za-z0-9][A-Za-z0-9_.@\\-]{0,63}",
        title: "Letters, digits and _ . @ -, without spaces",
      }),
      createField("Type", typeSelect),
      SELECTORS.map((name) => createRuleField(name, { placeholder: "Any" })),
    ]),
    createCaption("For each sensor, only the most specific rule of a type applies."),
    parameters,
    createField(
      "Enabled (a disabled rule exempts its sensors from broader rules)",
      createElement("input", { name: "enabled", type: "checkbox", checked }),
    ),
  ];
  openDialog(isNew ? "New rule" : `Edit ${rule.name}`, content, "Save", async (form) => {
    const edited = readRule(form);
    if (
      isNew && (await getResource("alarms/rules")).rules.some(({ name }) => name === edited.name)
    ) {
      throw new Error(`A rule named ${edited.name} exists already.`);
    }
    await sendRequest("POST", "/api/v1/alarms/rules", edited);
    requestRefresh();
  });
}
