// A dam's sensors, ranked by how far they moved in a period.

import { getResource, requestRefresh } from "../api.js";
import { addOptions, createSelect } from "../controls.js";
import { openDialog } from "../dialog.js";
import {
  createAnchor,
  createBadge,
  createButton,
  createCaption,
  createHeading,
  createPanel,
} from "../dom.js";
import {
  countDecimals,
  formatCount,
  formatDuration,
  formatKind,
  formatValue,
  UNKNOWN,
} from "../format.js";
import { VALUE_COLOR_SCALE } from "../plotting.js";
import { createPositionPlot } from "../position-plot.js";
import { getParameter, setParameters } from "../route.js";
import { createTable, createTimeColumn } from "../table.js";
import { convertToSeconds, convertToTimestamp, formatTime } from "../time.js";
import { createRangeFields, readRange } from "../time-fields.js";

const ORDERS = [["excursion", "By excursion"], ["change", "By change of level"]];
const DURATIONS = [
  ["3600", "Last hour"],
  ["900", "Last 15 minutes"],
  ["21600", "Last 6 hours"],
  ["86400", "Last day"],
  ["604800", "Last week"],
];
const MARKED_COUNT = 10;

function formatQuantity(row, name, isSigned = false) {
  if (row[name] === null) return UNKNOWN;
  const sign = isSigned && Number(row[name]) > 0 ? "+" : "";
  return `${sign}${formatValue(row[name], countDecimals(row))} ${row.unit}`.trim();
}

function createQuantityColumn(title, name, isSigned = false) {
  const convert = (value) => (isSigned ? Math.abs(value) : Number(value));
  const key = (row) => (row[name] === null ? null : convert(row[name]));
  return { title, style: "number", key, render: (row) => formatQuantity(row, name, isSigned) };
}

function describeState(row) {
  return describeCoverage(row) + (row.time_error_seconds == null ? "" : ", time uncertain");
}

function describeCoverage({ state, pending_seconds: pending, lost_seconds: lost }) {
  if (state === "complete") return "Complete";
  if (state === "unknown") return pending === null ? "Link unavailable" : "Not known yet";
  const parts = [
    pending && `${formatDuration(pending)} pending`,
    lost && `${formatDuration(lost)} lost`,
  ];
  return parts.filter(Boolean).join(", ");
}

const COLUMNS = [
  {
    title: "Sensor",
    key: (row) => row.sensor_id,
    render: (row) => createAnchor("sensor", row.sensor_id),
  },
  { title: "Kind", key: (row) => row.kind },
  createQuantityColumn("Excursion", "excursion", true),
  createQuantityColumn("Change", "change", true),
  createQuantityColumn("Minimum", "min"),
  createQuantityColumn("Maximum", "max"),
  createTimeColumn("From", (row) => row.start),
  createTimeColumn("Until", (row) => row.end),
  {
    title: "State",
    key: (row) => row.state,
    render: (row) => createBadge(describeState(row), row.state === "complete" ? "" : "warning"),
  },
];

function getDurationSeconds() {
  return Number(getParameter("last")) || Number(DURATIONS[0][0]);
}

function getQuery() {
  return ["start", "end", "last", "order"].map(getParameter).join();
}

export function createExtremesView(dam) {
  const caption = createCaption();
  const orderSelect = createSelect("order", "Order", ORDERS, requestRefresh);
  const kindSelect = createSelect("kind", "Kind", [["", "All kinds"]], showRows);
  const durationSelect = createSelect("last", "Period", DURATIONS, () => setPeriod(null, null));
  const describeSensor = (row) =>
    `${formatQuantity(row, orderSelect.value, true)}, ${describeState(row)}`;
  const plot = createPositionPlot(describeSensor, showRows);
  const table = createTable("extremes", COLUMNS, (row) => row.sensor_id, {
    emptyText: "No sensor was in service in this period.",
  });
  let rows = [];

  function getPeriod() {
    const start = convertToTimestamp(Math.floor(Date.now() / 1000) - getDurationSeconds());
    return { start: getParameter("start") ?? start, end: getParameter("end") };
  }

  function setPeriod(start, end) {
    setParameters({ start, end });
    requestRefresh();
  }

  function openPeriodForm() {
    const { start, end } = getPeriod();
    const range = [
      convertToSeconds(start),
      end ? convertToSeconds(end) : Math.floor(Date.now() / 1000),
    ];
    openDialog("Period", [createRangeFields(range)], "Show", (form) => {
      const { start, end } = readRange(form);
      setPeriod(start, end);
    });
  }

  function drawMap(selected) {
    const members = plot.selectPositioned(selected);
    if (members.length === 0) return;
    const ranked = members.filter((row) => row[orderSelect.value] !== null);
    const size = members.length > 600 ? 7 : 12;
    // The largest are drawn last, so that no other marker hides them.
    const rising = ranked.toReversed();
    const rankedTrace = plot.createTrace("Known", rising, {
      size,
      cmin: 0,
      colorscale: VALUE_COLOR_SCALE,
      color: rising.map((row) => Math.abs(row[orderSelect.value])),
      colorbar: { thickness: 12, outlinewidth: 0 },
      line: { width: 0.5, color: "#8794a0" },
    });
    const ring = { symbol: "circle-open", size: size + 8, color: "#1c2733", line: { width: 2 } };
    const cross = { symbol: "x-thin-open", size, color: "#a8744f" };
    return plot.drawTraces([
      { ...rankedTrace, showlegend: false },
      plot.createTrace(`Largest ${MARKED_COUNT}`, ranked.slice(0, MARKED_COUNT), ring),
      plot.createTrace("Not fully known", members.filter((row) => row.state !== "complete"), cross),
    ]);
  }

  function showRows() {
    const selected = rows.filter((row) => ["", formatKind(row)].includes(kindSelect.value));
    table.setRows(selected);
    return drawMap(selected);
  }

  const periodControls = [durationSelect, createButton("Other period…", openPeriodForm)];
  return {
    elements: [
      createHeading(["What moved at ", createAnchor("dam", dam)], caption),
      createPanel("Map", [
        plot.caption,
        periodControls,
        orderSelect,
        kindSelect,
        plot.projectionSelect,
      ], plot.element),
      createPanel("Ranking", [
        createCaption(
          "Against the level before the period. The largest sample can be below the structure's peak.",
        ),
      ], table.element),
    ],
    async refresh() {
      const { start, end } = getPeriod();
      const query = getQuery();
      if (getParameter("start")) durationSelect.selectedIndex = -1;
      const parameters = { dam, start, end, order: orderSelect.value, partial: true };
      const { extremes } = await getResource("extremes", parameters);
      // A later refresh has the period that the user has chosen meanwhile.
      if (query !== getQuery()) return;
      rows = extremes;
      const openCount = rows.filter((row) => row.state !== "complete").length;
      caption.textContent = `${formatTime(start)} to ${end ? formatTime(end) : "now"}: ` +
        `${formatCount(rows.length, "sensor")}, ${formatCount(openCount)} not fully known`;
      const kinds = new Set(rows.map(formatKind));
      for (const option of kindSelect.options) kinds.delete(option.value);
      addOptions(kindSelect, [...kinds].sort().map((kind) => [kind, kind]));
      await showRows();
    },
  };
}
