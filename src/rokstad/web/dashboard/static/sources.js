// The panels of a sensor whose readings are entered or computed.

import { getResource, isRecorder } from "./api.js";
import { createAnchors, createButton, createCaption, createElement, createPanel } from "./dom.js";
import { confirmWithdrawal, openEntryForm } from "./entry-form.js";
import { formatExact, formatLabel, formatSentence } from "./format.js";
import { createTable, createTimeColumn } from "./table.js";
import { formatTime } from "./time.js";

const MAX_ENTRY_COUNT = 200;

const FORMULA_COLUMNS = [
  createTimeColumn("From", (row) => row.start),
  createTimeColumn("Until", (row) => row.end),
  {
    title: "Expression",
    style: "text",
    render: ({ expression, constants }) => [
      createElement("code", {}, expression),
      createCaption(constants.map(({ name, value }) => `${name} = ${value}`).join(", ")),
    ],
  },
  { title: "Inputs", style: "text", render: ({ inputs }) => createAnchors("sensor", inputs) },
];

export function createFormulaList(id) {
  const table = createTable("formulas", FORMULA_COLUMNS, (row) => row.start, { pageSize: 5 });
  const element = Object.assign(createPanel("Formula", [], table.element), { hidden: true });

  async function loadFormulas() {
    const { formulas } = await getResource("formulas", { sensor: id });
    table.setRows(formulas.reverse());
    element.hidden = formulas.length === 0;
  }

  return { element, loadFormulas };
}

export function createEntryList() {
  let sensor;

  function renderActions(entry) {
    if (entry.state !== "current") return formatLabel(entry.state);
    return isRecorder && [
      createButton("Correct…", () => openEntryForm(sensor, entry)),
      createButton("Withdraw…", () => confirmWithdrawal(sensor, entry)),
    ];
  }

  const columns = [
    createTimeColumn("Read", (row) => row.timestamp),
    {
      title: "Value",
      style: "number",
      render: ({ value, state }) =>
        createElement(state === "current" ? "span" : "s", {}, formatExact(value)),
    },
    {
      title: "Entered",
      style: "text",
      render: ({ user, recorded_at: time, reason }) =>
        `${user}, ${formatTime(time)}${reason && `: ${reason}`}`,
    },
    { title: "", style: "number", render: renderActions },
  ];
  const getId = ({ timestamp, load_id: loadId, state }) => `${timestamp}/${loadId}/${state}`;
  const table = createTable("entries", columns, getId, { pageSize: 10 });
  const caption = createCaption();
  const element = createPanel("Entered readings", [caption], table.element);
  element.hidden = true;

  async function showSensor(newSensor) {
    sensor = newSensor;
    const query = { sensor: sensor.sensor_id, limit: MAX_ENTRY_COUNT };
    if (sensor.formula || sensor.problem === "Unavailable") return;
    try {
      const { entries } = await getResource("entries", query);
      table.setRows(entries);
      caption.textContent = entries.length < MAX_ENTRY_COUNT ? "" : `The newest ${MAX_ENTRY_COUNT}`;
      element.hidden = entries.length === 0;
    } catch (error) {
      // A moved sensor's entries are on its first link, which can be down or in another dam.
      table.setRows([], formatSentence(error.message));
    }
  }

  return { element, showSensor };
}
