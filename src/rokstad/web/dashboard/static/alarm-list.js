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
const MAX_SEARCH_LENGTH = 200;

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

// `isComplete` is false if the alarms of some link could not be read. Only the alarms of
// `activeCounts` get the colour of their severity.
export function createAlarmBadges(counts = {}, isComplete = true, activeCounts = counts) {
  const shown = { ...activeCounts, shelved: counts.shelved, ended: 0 };
  shown.ended = countAlarms(counts) - countAlarms(shown);
  const badges = [...SEVERITIES, "ended", "shelved"].filter((name) => shown[name]).map((name) =>
    createBadge(`${formatCount(shown[name])} ${name}`, name)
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
  const filter = createFilter("alarms-filter", "Filter alarms", () => {
    // A failure is reported by the view's next refresh, which repeats the request.
    if (list) showAlarms(list, selectors).catch(() => {});
  });
  filter.element.maxLength = MAX_SEARCH_LENGTH;
  let list;
  let selectors;
  let unacknowledged = [];
  let requestNumber = 0;

  // `newList` has only the most urgent alarms of `newSelectors`, so the nodes apply the filter.
  async function showAlarms(newList, newSelectors = {}) {
    [list, selectors] = [newList, newSelectors];
    const number = ++requestNumber;
    const search = filter.element.value.trim().slice(0, MAX_SEARCH_LENGTH);
    const matches = search
      ? await getResource("alarms", { ...selectors, search, partial: true })
      : list;
    if (number !== requestNumber) return;
    const { alarms, counts, unavailable_links: links } = matches;
    const total = countAlarms(counts);
    const matchCount = search ? matches.match_count : total;
    caption.textContent = total === 0 ? "" : [
      `${formatCount(total)} open`,
      search && `${formatCount(matchCount)} matching`,
      matchCount > alarms.length && `the ${formatCount(alarms.length)} most urgent shown`,
    ].filter(Boolean).join(", ");
    unacknowledged = alarms.filter((alarm) => alarm.acknowledged_by === null);
    bulkButton.hidden = !isOperator || unacknowledged.length < 2;
    bulkButton.textContent = `Acknowledge ${formatCount(unacknowledged.length)} listed`;
    const emptyText = total > 0 ? "No alarm matches the filter." : "No open alarms.";
    table.setRows(alarms, links.length > 0 ? "Alarms are unavailable." : emptyText);
  }

  async function loadAlarms(newSelectors) {
    const newList = await getResource("alarms", { ...newSelectors, partial: true });
    await showAlarms(newList, newSelectors);
    return newList;
  }

  const element = createPanel("Open alarms", [caption, filter.element, bulkButton], table.element);
  return { element, showAlarms, loadAlarms };
}
