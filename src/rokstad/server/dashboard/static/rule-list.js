// The table of alarm rules.

import { getResource, isOperator, requestRefresh, sendRequest } from "./api.js";
import { openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, createPanel } from "./dom.js";
import { formatLabel } from "./format.js";
import { openRuleForm, PARAMETER_LABELS, SELECTORS } from "./rule-form.js";
import { createTable } from "./table.js";

function formatScope(rule) {
  const selectors = SELECTORS.filter((name) => rule[name] !== null);
  return selectors.map((name) => `${name} ${rule[name]}`).join(", ") || "Whole fleet";
}

function renderParameters(rule) {
  if (!rule.enabled) return createBadge("Disabled", "warning");
  const entries = Object.entries(PARAMETER_LABELS).filter(([name]) => rule[name] != null);
  return entries.map(([name, label]) => `${label} ${rule[name]}`).join(" · ");
}

function confirmDeletion({ name }) {
  const text = "Its sensors fall back to the next broader rule of this type, if there is one.";
  openDialog(`Delete ${name}?`, createElement("p", {}, text), "Delete", async () => {
    await sendRequest("DELETE", `/api/v1/alarms/rules/${encodeURIComponent(name)}`);
    requestRefresh();
  });
}

function renderActions(rule) {
  const editButton = createButton("Edit", () => openRuleForm(rule));
  return isOperator && [editButton, " ", createButton("Delete", () => confirmDeletion(rule))];
}

const COLUMNS = [
  { title: "Name", key: (rule) => rule.name },
  { title: "Type", key: (rule) => formatLabel(rule.type) },
  { title: "Applies to", style: "text", key: formatScope },
  { title: "Settings", style: "text", render: renderParameters },
  { title: "", style: "number", render: renderActions },
];

// `selectors` is empty for all rules, or { sensor } for those in force for one sensor.
export function createRuleList(title, selectors) {
  const table = createTable("rules", COLUMNS, (rule) => rule.name, { emptyText: "No rules." });
  const button = isOperator && createButton("New rule", openNewRule);
  let rules = [];

  // A sensor's own rule replaces all its inherited limits, so the form starts from them.
  function openNewRule() {
    const inherited = selectors.sensor && rules.find((rule) => rule.type === "limit");
    const scope = { dam: null, link: null, kind: null, ...selectors };
    openRuleForm({ ...inherited, ...scope, name: undefined, enabled: true });
  }

  async function loadRules() {
    ({ rules } = await getResource("alarms/rules", selectors));
    table.setRows(rules);
    return rules;
  }

  return { element: createPanel(title, [button], table.element), loadRules };
}
