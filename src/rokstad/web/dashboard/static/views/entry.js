// The sensors of a dam that are read by hand, for a round with a phone.

import { createFilter } from "../controls.js";
import { createButton, createElement, createHeading, createPanel } from "../dom.js";
import { openEntryForm } from "../entry-form.js";
import { patchChildren } from "../patch.js";
import { formatRoute } from "../route.js";
import { acceptsEntries, isRadioLink, loadSensors, SENSOR_COLUMNS } from "../sensor-list.js";
import { collator, createTable } from "../table.js";
import { listDams } from "./fleet.js";

const COLUMNS = [
  ...SENSOR_COLUMNS.filter(({ title }) => title !== "Kind"),
  {
    title: "",
    style: "number",
    render: (sensor) => createButton("Enter…", () => openEntryForm(sensor)),
  },
];

function createDamChoice() {
  const cards = createElement("div.cards");
  const createCard = (dam) =>
    createElement("a.card", { href: formatRoute("entry", dam) }, createElement("h2", {}, dam));
  return {
    elements: [createHeading("Enter readings"), cards],
    refresh: ({ cluster }) => patchChildren(cards, listDams(cluster).map(createCard)),
  };
}

export function createEntryView(dam) {
  if (dam === "") return createDamChoice();
  const table = createTable("sensors", COLUMNS, (sensor) => sensor.sensor_id, {
    emptyText: "No sensor without a radio matches.",
  });
  const filter = createFilter("sensors-filter", "Filter sensors", showSensors);
  let sensors = [];

  function showSensors() {
    const isMatch = ({ sensor_id: id, kind, description, problem }) =>
      filter.isMatch(id, kind, description, problem);
    table.setRows(sensors.filter(isMatch));
  }

  return {
    elements: [
      createHeading(`Enter readings: ${dam}`),
      createPanel("Sensors", [filter.element], table.element),
    ],
    async refresh({ cluster }) {
      const groups = cluster.links.filter(({ link, dams }) =>
        !isRadioLink(link) && dams.includes(dam)
      );
      const loaded = await loadSensors({ dam, link: groups.map(({ link }) => link) });
      sensors = loaded.filter(acceptsEntries)
        .sort((a, b) => collator.compare(a.sensor_id, b.sensor_id));
      showSensors();
    },
  };
}
