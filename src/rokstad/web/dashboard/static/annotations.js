// Flags and notes on ranges of a sensor or a dam.

import {
  formatUrl,
  getResource,
  isOperator,
  postResource,
  requestRefresh,
  sendRequest,
} from "./api.js";
import { createTextField, openDialog } from "./dialog.js";
import { createAnchor, createButton, createCaption, createElement, createPanel } from "./dom.js";
import { formatDuration } from "./format.js";
import { createTable, createTimeColumn } from "./table.js";
import { convertToSeconds, DAY, formatTime } from "./time.js";
import { createRangeFields, readRange } from "./time-fields.js";

const TYPES = {
  flag: {
    name: "Invalid",
    action: "Flag as invalid",
    fieldLabel: "Reason",
    effect: "The readings are kept. Plots, aggregates and reports leave them out, and count them.",
  },
  note: {
    name: "Note",
    action: "Add note",
    fieldLabel: "Note",
    effect: "Plots, exports and reports show the note.",
  },
};

export function formatAnnotation({ type, text }) {
  return `${TYPES[type].name}: ${text}`;
}

// A mistyped year would hide the readings of decades as they arrive.
function confirmFutureFlag(end, remainingSeconds, saveFlag) {
  const text = `The flag ends at ${formatTime(end)}, ${formatDuration(remainingSeconds)} from ` +
    "now. Every reading that arrives until then is invalid too.";
  const label = "Flag future readings";
  return openDialog(`${label}?`, createElement("p", {}, text), label, saveFlag);
}

function openAnnotationForm(type, selectors, range, now) {
  const { action, fieldLabel, effect } = TYPES[type];
  const content = [
    createRangeFields(range),
    createTextField(fieldLabel, "text", "", { required: true, maxLength: 1000, autofocus: true }),
    createCaption(effect),
  ];
  openDialog(`${action}: ${selectors.sensor ?? selectors.dam}`, content, action, (form) => {
    const annotation = { type, ...selectors, ...readRange(form), text: form.elements.text.value };
    const saveAnnotation = () => postResource("annotations", annotation).then(requestRefresh);
    const remainingSeconds = convertToSeconds(annotation.end) - now;
    return type === "flag" && remainingSeconds > DAY
      ? confirmFutureFlag(annotation.end, remainingSeconds, saveAnnotation)
      : saveAnnotation();
  });
}

function confirmUndo(annotation) {
  openDialog(
    `Undo this ${annotation.type}?`,
    createElement("p", {}, annotation.text),
    "Undo",
    async () => {
      await sendRequest("DELETE", formatUrl(`annotations/${annotation.id}`));
      requestRefresh();
    },
  );
}

function renderUndo(annotation) {
  const { undone_by: user, undone_at: time } = annotation;
  if (user !== null) return `Undone by ${user}, ${formatTime(time)}`;
  return isOperator && createButton("Undo", () => confirmUndo(annotation));
}

const COLUMNS = [
  {
    title: "Applies to",
    key: ({ sensor_id: id, dam }) => id ?? dam,
    render: ({ sensor_id: id, dam }) => createAnchor(id === null ? "dam" : "sensor", id ?? dam),
  },
  createTimeColumn("From", (row) => row.start),
  createTimeColumn("Until", (row) => row.end),
  {
    title: "Text",
    style: "text",
    render: (row) => [
      createElement(row.undone_by === null ? "span" : "s", {}, formatAnnotation(row)),
      createCaption(`${row.created_by}, ${formatTime(row.created_at)}`),
    ],
  },
  { title: "", style: "number", render: renderUndo },
];

// `selectors` is { sensor } or { dam }. `getRange` returns the initial range of a new annotation.
// `getLinkTime` returns the link's time in seconds, which can be ahead of the browser's clock.
export function createAnnotationList(
  selectors,
  getRange = () => [null, null],
  getLinkTime = () => 0,
) {
  const getNow = () => Math.max(Date.now() / 1000, getLinkTime());
  const table = createTable("notes", COLUMNS, (row) => row.id, {
    pageSize: 10,
    emptyText: "No flags or notes.",
  });
  const buttons = ("sensor" in selectors ? ["flag", "note"] : ["note"]).map((type) =>
    createButton(
      `${TYPES[type].action}…`,
      () => openAnnotationForm(type, selectors, getRange(), getNow()),
    )
  );

  async function loadAnnotations() {
    const { annotations } = await getResource("annotations", { ...selectors, undone: true });
    table.setRows(annotations.reverse());
  }

  return {
    element: createPanel("Flags and notes", isOperator && buttons, table.element),
    loadAnnotations,
  };
}
