// The confirmation that precedes every change of a rule.

import { createAlarmSummary } from "./alarm-actions.js";
import { postResource, requestRefresh } from "./api.js";
import { openDialog } from "./dialog.js";
import { createBadge, createCaption, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { patchChildren } from "./patch.js";

function renderChange({ new: limit, message, sensors, sensor_count: sensorCount }) {
  const omittedCount = sensorCount - sensors.length;
  const names = sensors.join(", ") +
    (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "");
  return createElement(
    "li",
    {},
    limit === null && [createBadge("Lost", "critical"), " "],
    message,
    createCaption(names),
  );
}

function renderPreview(preview) {
  const {
    changes,
    ending_alarms: alarms,
    ending_alarm_count: alarmCount,
    unavailable_links: links,
  } = preview;
  const alarmText = `${formatCount(alarmCount, "active alarm")} will end` +
    (alarmCount > alarms.length ? `, of which ${alarms.length} are listed:` : ":");
  return [
    changes.length > 0
      ? createElement("ul", {}, changes.map(renderChange))
      : createElement("p", {}, "No sensor's limits change."),
    alarmCount > 0 && [createElement("p.error", {}, alarmText), createAlarmSummary(alarms)],
    links.length > 0 &&
    createElement(
      "p.error",
      {},
      `Alarms may also end on these unavailable links: ${links.join(", ")}`,
    ),
    alarmCount === 0 && links.length === 0 && createElement("p", {}, "No active alarm ends."),
  ];
}

// Leaves out the values of the alarms, which change with every reading.
function serializeEffects({ ending_alarms: alarms, ...effects }) {
  return JSON.stringify([effects, alarms.map((alarm) => alarm.id).sort()]);
}

// Shows the effects of `edit`, and calls `commit` once the user confirms the current ones.
// Resolves to whether it did. `formSignal` is that of the form which made `edit`, if any.
export async function confirmRuleEdit(title, submitLabel, edit, commit, formSignal = null) {
  const loadPreview = () => postResource("alarms/rules/preview", edit);
  let preview = await loadPreview();
  formSignal?.throwIfAborted();
  const listing = createElement("div.listing", {}, renderPreview(preview));
  return openDialog(title, listing, submitLabel, async (_form, signal) => {
    const confirmed = preview;
    preview = await loadPreview();
    signal.throwIfAborted();
    if (serializeEffects(preview) !== serializeEffects(confirmed)) {
      patchChildren(listing, renderPreview(preview));
      throw new Error(
        "The effects have changed, so nothing was saved. Check them and confirm again.",
      );
    }
    await commit();
    requestRefresh();
  });
}
