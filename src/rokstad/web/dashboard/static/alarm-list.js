// The table of open alarms.

import { openAcknowledgement, openShelving } from "./alarm-actions.js";
import { getResource, isOperator } from "./api.js";
import { createFilter } from "./controls.js";
import {
  createAnchor,
  createAnchors,
  createBadge,
  createButton,
  createCaption,
  createElement,
  createPanel,
} from "./dom.js";
import { confirmDriftAcceptance } from "./drift-plot.js";
import { formatCount, formatLabel } from "./format.js";
import { confirmAbandonment } from "./register.js";
import { createTable } from "./table.js";
import { formatTime } from "./time.js";

export const SEVERITIES = ["critical", "warning", "advisory"];
// An open alarm is counted in exactly one of these.
const CATEGORIES = [...SEVERITIES, "shelved"];

export const ALARM_COLUMNS = [
  {
    title: "Severity",
    key: (alarm) => SEVERITIES.indexOf(alarm.severity),
    render: ({ severity }) => severity && createBadge(formatLabel(severity), severity),
  },
  { title: "Dam", key: (alarm) => alarm.dams[0], render: ({ dams }) => createAnchors("dam", dams) },
  {
    title: "Source",
    key: (alarm) => alarm.sensor_id ?? alarm.link,
    render: ({ sensor_id: id, link }) =>
      (id ?? link) && createAnchor(id === null ? "link" : "sensor", id ?? link),
  },
  {
    title: "Condition",
    style: "text",
    render: (alarm) => [alarm.message, createCaption(alarm.description)],
  },
];

export function countAlarms(counts) {
  return CATEGORIES.reduce((sum, category) => sum + (counts[category] ?? 0), 0);
}

// `isComplete` is false if the alarms of some link could not be read.
export function createAlarmBadges(counts = {}, isComplete = true) {
  const badges = CATEGORIES.filter((category) => counts[category]).map((category) =>
    createBadge(`${formatCount(counts[category])} ${category}`, category)
  );
  if (!isComplete) badges.push(createBadge("Alarms unavailable", "warning"));
  return createElement("span.badges", {}, badges.length > 0 ? badges : "No alarms");
}

function renderState(alarm) {
  if (alarm.is_cancelled) return ["Cancelled", createCaption("rule or sensor changed")];
  const origin = alarm.is_backfilled && createCaption("raised by backfill");
  if (alarm.is_active) return [createElement("strong", {}, "Active"), origin];
  return ["Cleared", createCaption(formatTime(alarm.cleared_at)), origin];
}

function renderStart({ started_at: start, occurrence_count: count, last_raised_at: last }) {
  const caption = count > 1 && createCaption(`${count} times, last ${formatTime(last)}`);
  return [formatTime(start), caption];
}

function renderAcknowledgement(alarm) {
  if (alarm.acknowledged_by === null) return !isOperator && "Not acknowledged";
  const text = `Acknowledged by ${alarm.acknowledged_by}, ${formatTime(alarm.acknowledged_at)}`;
  return [text, createCaption(alarm.comment)];
}

function renderShelf({ shelved_by: user, shelved_until: time, shelf_comment: comment }) {
  return time !== null &&
    createCaption(
      createBadge("Shelved"),
      ` by ${user} until ${formatTime(time)}`,
      comment && `: ${comment}`,
    );
}

// Returns the button that ends an alarm whose condition may never end by itself.
function renderResolutionButton(alarm) {
  const createAcceptance = (selectors) =>
    createButton("Accept new behaviour…", () => confirmDriftAcceptance(selectors));
  if (alarm.condition === "drift") return createAcceptance({ sensor: [alarm.sensor_id] });
  if (alarm.condition === "link_change") return createAcceptance({ link: [alarm.link] });
  return alarm.condition === "backlog_wait" &&
    createButton("Give up backlog…", () => confirmAbandonment(alarm));
}

function renderButtons(alarm) {
  return createElement("div.buttons", { key: "buttons" }, [
    alarm.acknowledged_by === null &&
    createButton("Acknowledge", () => openAcknowledgement([alarm])),
    (alarm.condition !== "link_unavailable" || alarm.shelved_until !== null) &&
    createButton(alarm.shelved_until === null ? "Shelve" : "Unshelve", () => openShelving(alarm)),
    alarm.is_active && renderResolutionButton(alarm),
  ]);
}

function renderResponse(alarm) {
  const comments = alarm.later_comments.map(({ user, comment }) =>
    createCaption(`${user}: ${comment}`)
  );
  return [
    renderAcknowledgement(alarm),
    comments,
    renderShelf(alarm),
    isOperator && renderButtons(alarm),
  ];
}

export function createAlarmList(pageSize) {
  const columns = [
    ...ALARM_COLUMNS,
    { title: "Started", key: (alarm) => alarm.started_at, render: renderStart },
    { title: "State", key: (alarm) => -alarm.is_active, render: renderState },
    { title: "Response", style: "text", render: renderResponse },
  ];
  const table = createTable("alarms", columns, (alarm) => alarm.id, { pageSize });
  const caption = createCaption();
  const bulkButton = createButton("", () => openAcknowledgement(unacknowledged), { hidden: true });
  const filter = createFilter("alarms-filter", "Filter alarms", () => showAlarms(list));
  let list;
  let unacknowledged = [];

  function showAlarms(newList) {
    list = newList;
    const { alarms, counts, unavailable_links: links } = list;
    const total = countAlarms(counts);
    const shown = total > alarms.length
      ? `, the ${formatCount(alarms.length)} most urgent shown`
      : "";
    caption.textContent = total > 0 ? `${formatCount(total)} open${shown}` : "";
    const rows = alarms.filter((
      { severity, dams, link, sensor_id: id, message, rule, description },
    ) => filter.isMatch(severity, ...dams, link, id, message, rule, description));
    unacknowledged = rows.filter((alarm) => alarm.acknowledged_by === null);
    bulkButton.hidden = !isOperator || unacknowledged.length < 2;
    bulkButton.textContent = `Acknowledge ${formatCount(unacknowledged.length)} listed`;
    const emptyText = total > 0 ? "No alarm matches the filter." : "No open alarms.";
    table.setRows(rows, links.length > 0 ? "Alarms are unavailable." : emptyText);
  }

  async function loadAlarms(selectors) {
    showAlarms(await getResource("alarms", { ...selectors, partial: true }));
    return list;
  }

  const element = createPanel("Open alarms", [caption, filter.element, bulkButton], table.element);
  return { element, showAlarms, loadAlarms };
}
