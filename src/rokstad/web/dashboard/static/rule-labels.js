// The fields of alarm rules, as operators name them.

export const SELECTORS = ["dam", "link", "kind", "sensor"];
export const LIMIT_LABELS = { low_low: "LL", low: "L", high: "H", high_high: "HH" };
export const PARAMETER_LABELS = {
  ...LIMIT_LABELS,
  max_change: "Maximum change",
  window_seconds: "Window (s)",
  timeout_seconds: "Timeout (s)",
  hysteresis: "Hysteresis",
  persistence_seconds: "Persistence (s)",
  severity: "Severity",
};

export function formatScope(rule) {
  const selectors = SELECTORS.filter((name) => rule[name] != null);
  return selectors.map((name) => `${name} ${rule[name]}`).join(", ") || "whole fleet";
}
