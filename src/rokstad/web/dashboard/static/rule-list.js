// The tables of alarm rules: all of them, and those in force for one sensor.

import { getResource, isOperator } from "./api.js";
import { createFilter } from "./controls.js";
import {
  createBadge,
  createButton,
  createCaption,
  createElement,
  createPanel,
  createTile,
} from "./dom.js";
import { formatLabel, formatSentence } from "./format.js";
import { patchChildren } from "./patch.js";
import { confirmRuleDeletion, NEW_REVISION, openRuleForm } from "./rule-form.js";
import { formatScope, LIMIT_LABELS, PARAMETER_LABELS, SELECTORS } from "./rule-labels.js";
import { createTable } from "./table.js";

function renderParameters(rule) {
  if (!rule.enabled) return createBadge("Disabled", "warning");
  const settings = { ...rule, persistence_seconds: rule.persistence_seconds || null };
  const entries = Object.entries(PARAMETER_LABELS).filter(([name]) => settings[name] != null);
  return entries.map(([name, label]) => `${label} ${rule[name]}`).join(" · ");
}

function createRuleTable(renderActions, getExemptions) {
  const renderSettings = (rule) => [
    renderParameters(rule),
    getExemptions().filter((exemption) => exemption.rule === rule.name).map(({ message }) =>
      createCaption(formatSentence(message))
    ),
  ];
  const columns = [
    { title: "Name", key: (rule) => rule.name },
    { title: "Type", key: (rule) => formatLabel(rule.type) },
    { title: "Applies to", style: "text", key: formatScope },
    { title: "Settings", style: "text", render: renderSettings },
    { title: "", style: "number", render: (rule) => isOperator && renderActions(rule) },
  ];
  return createTable("rules", columns, (rule) => rule.name, { emptyText: "No rules." });
}

function renderEditButtons(rule, { revisions, limits = null }) {
  return [
    createButton("Edit", () => openRuleForm(rule, revisions[rule.name], limits)),
    createButton("Delete", () => confirmRuleDeletion(rule, revisions[rule.name])),
  ];
}

export function createRuleList() {
  const table = createRuleTable(
    (rule) => renderEditButtons(rule, listing),
    () => listing.switched_off,
  );
  const filter = createFilter("rules-filter", "Filter rules", showRules);
  const button = isOperator &&
    createButton("New rule", () => openRuleForm({ type: "limit" }, NEW_REVISION));
  let listing = { rules: [], revisions: {}, switched_off: [] };

  function showRules() {
    table.setRows(
      listing.rules.filter((rule) =>
        filter.isMatch(rule.name, formatLabel(rule.type), formatScope(rule))
      ),
    );
  }

  async function loadRules() {
    listing = await getResource("alarms/rules");
    showRules();
  }

  return { element: createPanel("Rules", [filter.element, button], table.element), loadRules };
}

function createLimitTile(name, { limits, rules }) {
  const limit = limits[name];
  if (limit === undefined) return createTile(LIMIT_LABELS[name], "None", "no rule sets it");
  const scope = formatScope(rules.find((rule) => rule.name === limit.rule));
  return createTile(LIMIT_LABELS[name], limit.value ?? createBadge("Switched off", "warning"), [
    `from ${limit.rule} (${scope})`,
    limit.value !== null && `, hysteresis ${+limit.hysteresis.toPrecision(10)}`,
    limit.persistence_seconds > 0 && `, after ${limit.persistence_seconds} s`,
  ]);
}

// Its buttons never change a rule that other sensors share.
export function createSensorRuleList(sensor) {
  const tiles = createElement("div.tiles");
  const table = createRuleTable(renderActions, () => listing.switched_off);
  const button = isOperator &&
    createButton("New rule for this sensor", () => openOverride({ type: "limit" }));
  let listing;

  // The new rule sets no limit, so each stays inherited until the user enters one.
  function openOverride(inherited) {
    const unset = [...SELECTORS, ...Object.keys(LIMIT_LABELS)].map((name) => [name, null]);
    const name = `${inherited.type}-${sensor}`.replace(/[^\w.@-]+/g, "_").slice(0, 64);
    const rule = { ...inherited, ...Object.fromEntries(unset), name, sensor, enabled: true };
    openRuleForm(rule, NEW_REVISION, listing.limits);
  }

  function renderActions(rule) {
    if (rule.sensor === sensor) return renderEditButtons(rule, listing);
    const hasOverride = listing.rules.some((other) =>
      other.type === rule.type && other.sensor === sensor
    );
    return !hasOverride && rule.type !== "dead_link" &&
      createButton("Override for this sensor", () => openOverride(rule));
  }

  // Resolves to the limits in force, by name.
  async function loadLimits() {
    listing = await getResource("alarms/rules", { sensor });
    patchChildren(tiles, Object.keys(LIMIT_LABELS).map((name) => createLimitTile(name, listing)));
    table.setRows(listing.rules);
    return listing.limits;
  }

  return { element: createPanel("Rules in force", [button], tiles, table.element), loadLimits };
}
