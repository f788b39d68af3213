// The dialogs in which an operator responds to alarms.

import { postResource, requestRefresh } from "./api.js";
import { createSelectField, createTextField, openDialog, openNotice } from "./dialog.js";
import { createCaption, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { DAY, formatTime, HOUR } from "./time.js";

const SHELF_DURATIONS = [["1 hour", HOUR], ["8 hours", 8 * HOUR], ["1 day", DAY], [
  "7 days",
  7 * DAY,
]];

function formatOccurrences({ occurrence_count: count, last_raised_at: time }) {
  return `Raised ${count > 1 ? `${formatCount(count)} times, last ` : ""}${formatTime(time)}`;
}

export function createAlarmSummary(alarms, formatDetail = formatOccurrences) {
  const items = alarms.map((alarm) =>
    createElement(
      "li",
      {},
      `${alarm.sensor_id ?? alarm.link}: ${alarm.message}`,
      createCaption(formatDetail(alarm)),
    )
  );
  return createElement("ul.listing", {}, items);
}

export function createCommentField() {
  return createTextField("Comment (optional)", "comment", "", { maxLength: 200, autofocus: true });
}

function openRefusalNotice(title, alarms, formatReason) {
  openNotice(title, [
    createAlarmSummary(alarms, formatReason),
    createElement("p", {}, "Any comment that you entered is in the alarm log."),
  ]);
}

function reportRefusals({ alarms, outcomes }) {
  const refused = alarms.filter((alarm) => outcomes[alarm.id] !== "acknowledged");
  if (refused.length === 0) return;
  const formatReason = (alarm) =>
    outcomes[alarm.id] === "raised_again"
      ? `It was raised again after you opened the dialog. ${formatOccurrences(alarm)}`
      : `${alarm.acknowledged_by} acknowledged it first, at ${formatTime(alarm.acknowledged_at)}` +
        (alarm.comment && `: ${alarm.comment}`);
  const counts = `${alarms.length - refused.length} of ${formatCount(alarms.length, "alarm")}`;
  openRefusalNotice(`You acknowledged ${counts}`, refused, formatReason);
}

// Acknowledges only the occurrences that `alarms` have now.
export function openAcknowledgement(alarms) {
  const title = `Acknowledge ${formatCount(alarms.length, "alarm")}`;
  openDialog(
    title,
    [createAlarmSummary(alarms), createCommentField()],
    "Acknowledge",
    async ({ elements }) => {
      const result = await postResource("alarms/acknowledgements", {
        ids: alarms.map((alarm) => alarm.id),
        occurrence_counts: Object.fromEntries(
          alarms.map((alarm) => [alarm.id, alarm.occurrence_count]),
        ),
        severities: Object.fromEntries(alarms.map((alarm) => [alarm.id, alarm.severity])),
        comment: elements.comment.value,
      });
      requestRefresh();
      reportRefusals(result);
    },
    alarms.map((alarm) => alarm.id).sort(),
  );
}

function reportShelfRefusal({ alarms: [alarm], outcomes }) {
  const reason = {
    already_shelved:
      `${alarm.shelved_by} shelved it first, until ${formatTime(alarm.shelved_until)}` +
      (alarm.shelf_comment && `: ${alarm.shelf_comment}`),
    not_shelved: "It was no longer shelved.",
  }[outcomes[alarm.id]];
  if (reason) openRefusalNotice("The shelf was not changed", [alarm], () => reason);
}

export function openShelving(alarm) {
  const isShelved = alarm.shelved_until !== null;
  const label = isShelved ? "Unshelve" : "Shelve";
  const options = SHELF_DURATIONS.map(([text, seconds]) => [seconds, text]);
  const content = [
    createAlarmSummary([alarm]),
    !isShelved && createSelectField("Send no notifications for", "duration", options),
    createCommentField(),
  ];
  openDialog(`${label} this alarm`, content, label, async ({ elements }) => {
    const result = await postResource("alarms/shelves", {
      ids: [alarm.id],
      duration_seconds: isShelved ? 0 : Number(elements.duration.value),
      comment: elements.comment.value,
    });
    requestRefresh();
    reportShelfRefusal(result);
  }, alarm.id);
}
