// A sensor's entry in the instrument register, with its installations.

import {
  formatUrl,
  getResource,
  isOperator,
  postResource,
  requestRefresh,
  sendRequest,
} from "./api.js";
import { createTextField, FieldError, openDialog, readNumber } from "./dialog.js";
import { createAnchor, createButton, createCaption, createElement, createPanel } from "./dom.js";
import { formatDuration, formatLabel } from "./format.js";
import { isRadioLink } from "./sensor-list.js";
import { createTable, createTimeColumn } from "./table.js";
import { formatTime } from "./time.js";

const TEXT_FIELDS = { unit: "Unit", description: "Description" };
const NUMBER_FIELDS = { valid_min: "Valid minimum", valid_max: "Valid maximum" };

// Returns the changed fields only, so that a colleague's edit of another field is kept.
function readEdit({ elements }, attributeNames) {
  const isChanged = (name) => elements[name].value !== elements[name].defaultValue;
  const attributes = attributeNames
    .map((name, index) => [name, `attribute-${index}`])
    .filter(([, field]) => isChanged(field))
    .map(([name, field]) => [name, elements[field].value]);
  const [addedName, addedValue] = [elements.added_name.value.trim(), elements.added_value.value];
  if (Boolean(addedName) !== Boolean(addedValue)) {
    throw new FieldError(
      addedName ? "added_value" : "added_name",
      "A new attribute needs a name and a value.",
    );
  }
  if (addedName) attributes.push([addedName, addedValue]);
  return Object.fromEntries([
    ...Object.keys(TEXT_FIELDS).filter(isChanged).map((name) => [name, elements[name].value]),
    ...Object.keys(NUMBER_FIELDS).filter(isChanged).map((
      name,
    ) => [name, readNumber(elements[name])]),
    ["attributes", Object.fromEntries(attributes)],
    ["reason", elements.reason.value],
  ]);
}

function openRegisterForm(sensor) {
  const attributeNames = Object.keys(sensor.attributes);
  const content = [
    createElement("div.fields", {}, [
      Object.entries({ ...TEXT_FIELDS, ...NUMBER_FIELDS }).map(([name, label]) =>
        createTextField(label, name, sensor[name])
      ),
      attributeNames.map((name, index) =>
        createTextField(name, `attribute-${index}`, sensor.attributes[name])
      ),
    ]),
    createElement(
      "div.fields",
      {},
      createTextField("New attribute", "added_name"),
      createTextField("Its value", "added_value"),
    ),
    createTextField("Reason (optional)", "reason"),
    createCaption("A new unit converts no reading. An attribute with an empty value is removed."),
  ];
  openDialog(`Edit ${sensor.sensor_id}`, content, "Save", async (form) => {
    await sendRequest("PATCH", formatUrl("sensors"), {
      ...readEdit(form, attributeNames),
      sensor: [sensor.sensor_id],
    });
    requestRefresh();
  });
}

export function confirmAbandonment({ sensor_id: id }) {
  const text =
    "The readings that its former device has not delivered become lost, and streams continue without them. " +
    "Readings that arrive later stay excluded until an operator includes them.";
  const content = [
    createElement("p", {}, text),
    createTextField("Reason", "reason", "", { required: true }),
  ];
  openDialog(`Give up the backlog of ${id}?`, content, "Give up", async ({ elements }) => {
    const { installations } = await postResource("installations/abandonments", {
      sensor: [id],
      reason: elements.reason.value,
    });
    requestRefresh();
    if (installations.length === 0) {
      throw new Error("The backlog was delivered or given up meanwhile, so nothing was saved.");
    }
  });
}

function renderSpecification(installation) {
  const { link, error_bound: bound, unit, interval_seconds: interval } = installation;
  const { valid_min: minimum, valid_max: maximum } = installation;
  const schedule = isRadioLink(link) || interval > 1 ? ` every ${formatDuration(interval)}` : "";
  return [
    `${isRadioLink(link) ? `±${bound} ` : ""}${unit}${schedule}`,
    (minimum ?? maximum) !== null &&
    createCaption(`valid from ${minimum ?? "−∞"} to ${maximum ?? "∞"}`),
  ];
}

function formatField(value) {
  return `${value ?? ""}` || "none";
}

function renderChange({ action, user, recorded_at: time, reason, fields }) {
  return createElement("div", {}, [
    `${formatLabel(action)} by ${user}, ${formatTime(time)}${reason && `: ${reason}`}`,
    fields.map((field) =>
      createCaption(`${field.name} from ${formatField(field.old)} to ${formatField(field.new)}`)
    ),
  ]);
}

const COLUMNS = [
  createTimeColumn("Installed", (row) => row.start),
  createTimeColumn("Removed", (row) => row.end),
  {
    title: "Link",
    render: ({ link }) => (isRadioLink(link) ? createAnchor("link", link) : "No radio"),
  },
  { title: "Readings", render: renderSpecification },
  {
    title: "Attributes",
    style: "text",
    render: ({ attributes }) =>
      Object.entries(attributes).map(([name, value]) =>
        createElement("div", {}, `${name}: ${value}`)
      ),
  },
  { title: "History", style: "text", render: ({ changes }) => changes.map(renderChange) },
];

export function createRegister(sensor) {
  const table = createTable("register", COLUMNS, (row) => `${row.link}/${row.address}`);
  const button = isOperator &&
    createButton("Edit instrument…", () => openRegisterForm(installations.at(-1)));
  let installations;

  async function loadInstallations() {
    ({ installations } = await getResource("installations", { sensor }));
    table.setRows(installations.toReversed());
  }

  return {
    element: createPanel("Instrument register", [button], table.element),
    loadInstallations,
  };
}
