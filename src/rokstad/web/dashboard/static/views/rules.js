import { createCaption, createHeading } from "../dom.js";
import { createRuleList } from "../rule-list.js";

export function createRulesView() {
  const ruleList = createRuleList();
  const caption = createCaption(
    "Of the rules of one type, the most specific applies: sensor, then kind, then link, then dam. " +
      "Each of LL, L, H and HH is inherited separately.",
  );
  return {
    elements: [createHeading("Alarm rules", caption), ruleList.element],
    refresh: ruleList.loadRules,
  };
}
