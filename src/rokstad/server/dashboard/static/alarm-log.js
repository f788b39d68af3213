// The table of alarm events.

import { ALARM_COLUMNS } from "./alarm-list.js";
import { getResource } from "./api.js";
import { createCaption, createPanel } from "./dom.js";
import { formatLabel } from "./format.js";
import { createTable } from "./table.js";
import { formatTime } from "./time.js";

const EVENT_COUNT = 500;

function renderEvent(row) {
  if (row.type !== "acknowledged") {
    const isBackfilled = row.type === "raised" && row.is_backfilled;
    return formatLabel(row.type) + (isBackfilled ? " from backfill" : "");
  }
  return [`Acknowledged by ${row.acknowledged_by}`, createCaption(row.comment)];
}

const COLUMNS = [
  { title: "Logged", key: (row) => formatTime(row.recorded_at) },
  { title: "Event", style: "text", key: (row) => row.type, render: renderEvent },
  ...ALARM_COLUMNS,
  { title: "Sample time", key: (row) => formatTime(row.sampled_at) },
];

export function createAlarmLog(pageSize) {
  const table = createTable("log", COLUMNS, (row) => row.id, { pageSize });

  async function loadEvents(selectors) {
    const parameters = { ...selectors, partial: true, limit: EVENT_COUNT };
    const { events, unavailable_links: links } = await getResource("alarms/events", parameters);
    const rows = events.map(({ alarm, ...event }) => ({ ...alarm, ...event }));
    table.setRows(rows, links.length > 0 ? "The log is unavailable." : "No events.");
  }

  return { element: createPanel("Alarm log", [], table.element), loadEvents };
}
