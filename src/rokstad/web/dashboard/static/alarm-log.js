// The log of alarm events and of operators' actions, such as rule changes.

import { ALARM_COLUMNS } from "./alarm-list.js";
import { formatCsvUrl, getResource, requestRefresh } from "./api.js";
import { openDialog } from "./dialog.js";
import { createButton, createCaption, createElement, createPanel } from "./dom.js";
import { formatDuration, formatLabel } from "./format.js";
import { patchChildren } from "./patch.js";
import { getParameter, setParameters } from "./route.js";
import { createTable, createTimeColumn } from "./table.js";
import { convertToSeconds, DAY, formatTime } from "./time.js";
import { createRangeFields, readRange } from "./time-fields.js";

const ENTRY_COUNT = 500;

function renderEvent(row) {
  const isBackfilled = row.type === "raised" && row.is_backfilled;
  const duration = row.shelf_seconds ? ` for ${formatDuration(row.shelf_seconds)}` : "";
  const text = formatLabel(row.type) + duration + (isBackfilled ? " from backfill" : "");
  return [row.user ? `${text} by ${row.user}` : text, createCaption(row.comment)];
}

const COLUMNS = [
  createTimeColumn("Logged", (row) => row.recorded_at),
  { title: "Event", style: "text", key: (row) => row.type, render: renderEvent },
  ...ALARM_COLUMNS,
  createTimeColumn("Sample time", (row) => row.sampled_at),
];

function mergeEntries({ events, actions }) {
  const rows = [
    ...events.map(({ alarm, ...event }) => ({ ...alarm, ...event })),
    ...actions.map((action) => ({
      ...action,
      sensor_id: action.sensor,
      dams: action.dam === null ? [] : [action.dam],
    })),
  ];
  return rows.sort((first, second) =>
    Date.parse(second.recorded_at) - Date.parse(first.recorded_at)
  );
}

function selectEntries(start, end, cursor = null) {
  setParameters({ "log-start": start, "log-end": end, "log-cursor": cursor, "log-page": null });
  requestRefresh();
}

function openRangeForm(start, end) {
  const now = Math.ceil(Date.now() / 1000);
  const range = start && end ? [start, end].map(convertToSeconds) : [now - DAY, now];
  openDialog("Logged between", createRangeFields(range), "Show", (form) => {
    const { start, end } = readRange(form);
    selectEntries(start, end);
  });
}

function renderControls(query, cursor, nextCursor) {
  const { start, end } = query;
  const href = formatCsvUrl("alarms/events", query);
  return [
    (start ?? end) && createCaption(`${formatTime(start)} to ${formatTime(end)}`),
    (start ?? end ?? cursor) && createButton("Newest", () => selectEntries(null, null)),
    nextCursor &&
    createButton(`Older than these ${ENTRY_COUNT}`, () => selectEntries(start, end, nextCursor)),
    createButton("Range…", () => openRangeForm(start, end)),
    createElement("a", { href, download: "alarm-log.csv" }, "Export CSV"),
  ];
}

export function createAlarmLog(pageSize) {
  const table = createTable("log", COLUMNS, (row) => row.id, { pageSize });
  const controls = createElement("div.controls");

  async function loadEvents(selectors) {
    const query = { ...selectors, start: getParameter("log-start"), end: getParameter("log-end") };
    const cursor = getParameter("log-cursor");
    const page = await getResource("alarms/events", {
      ...query,
      cursor,
      partial: true,
      limit: ENTRY_COUNT,
    });
    patchChildren(controls, renderControls(query, cursor, page.next_cursor));
    table.setRows(
      mergeEntries(page),
      page.unavailable_links.length > 0 ? "The log is unavailable." : "No events.",
    );
  }

  return { element: createPanel("Alarm log", controls, table.element), loadEvents };
}
