// The state and radio statistics of links.

import { createAlarmBadges, SEVERITIES } from "./alarm-list.js";
import { createAnchor, createAnchors, createBadge, createCaption, createPanel } from "./dom.js";
import {
  formatCount,
  formatDuration,
  formatLabel,
  formatPercent,
  formatValue,
  UNKNOWN,
} from "./format.js";
import { createTable } from "./table.js";

const STATE_SEVERITIES = {
  unavailable: "critical",
  gateway_offline: "critical",
  radio_silent: "critical",
  no_packets_yet: "warning",
  overloaded: "warning",
  catching_up: "advisory",
  late_sensors: "advisory",
  normal: "",
};

// The statistics stop changing when the gateway stops, so they are then unknown.
function getHealth(link) {
  return link.state === "gateway_offline" ? null : link.health;
}

export function isLinkDown(link) {
  return STATE_SEVERITIES[link.state] === "critical" || link.state === "no_packets_yet";
}

export function renderLinkState({ state }) {
  return createBadge(formatLabel(state), STATE_SEVERITIES[state]);
}

function createStatistic(title, getValue, format) {
  const key = (link) => getValue(getHealth(link) ?? {}, link);
  return { title, style: "number", key, render: (link) => format(key(link)) };
}

function getCatchUpSeconds(health, link) {
  return isLinkDown(link) ? null : health.catch_up_seconds;
}

export const LINK_STATISTICS = [
  createStatistic("Budget used", (health) => health.budget_used, formatPercent),
  createStatistic("Bits per reading", (health) => health.bits_per_reading, formatValue),
  createStatistic("Saving", (health) => health.saving, formatPercent),
  createStatistic("Spare sensors", (health) => health.spare_sensors, formatCount),
  createStatistic("Loss", (health) => health.loss, formatPercent),
  createStatistic("Oldest age", (_, link) => link.age, formatDuration),
  createStatistic("Backlog", (health) => health.backlog_readings, formatCount),
  createStatistic("Time to catch up", getCatchUpSeconds, formatDuration),
];

const getStateRank = (link) => [...SEVERITIES, ""].indexOf(STATE_SEVERITIES[link.state]);

const COLUMNS = [
  { title: "Link", key: ({ link }) => link, render: ({ link }) => createAnchor("link", link) },
  { title: "Dam", key: ({ dams }) => dams[0], render: ({ dams }) => createAnchors("dam", dams) },
  {
    title: "State",
    style: "text",
    key: getStateRank,
    render: (link) => [renderLinkState(link), renderWeakSensors(link)],
  },
  { title: "Sensors", style: "number", key: (link) => link.sensor_count },
  ...LINK_STATISTICS,
  { title: "Owner", key: (link) => link.owner ?? UNKNOWN },
  { title: "Alarms", render: (link) => createAlarmBadges(link.alarmCounts, link.hasAlarmList) },
];

function renderWeakSensors(link) {
  const { weak_sensors: [worst] = [], weak_count: count = 0 } = link.paths ?? {};
  return count > 0 && createCaption(
    createBadge("Weak", "warning"),
    " ",
    createAnchor("sensor", worst.sensor_id),
    ` loses ${formatPercent(worst.loss)}`,
    count > 1 && `, and ${formatCount(count - 1)} more`,
  );
}

export function createLinkList(pageSize) {
  const table = createTable("links", COLUMNS, ({ link }) => link, { pageSize });

  function showLinks(links, { alarms }) {
    const rows = links.map((link) => ({
      ...link,
      alarmCounts: alarms.link_counts[link.link],
      hasAlarmList: !alarms.unavailable_links.includes(link.link),
    }));
    const countWeakSensors = (link) => link.paths?.weak_count ?? 0;
    rows.sort((first, second) =>
      getStateRank(first) - getStateRank(second) ||
      countWeakSensors(second) - countWeakSensors(first)
    );
    table.setRows(rows);
  }

  return { element: createPanel("Links", [], table.element), showLinks };
}
