// The dialog that downloads a dam's periodic report.

import { formatUrl, sendRequest } from "./api.js";
import { createField, createTextField, openDialog } from "./dialog.js";
import { createCaption, createElement } from "./dom.js";
import { createCalendarGrid } from "./series.js";
import { getTimeZone } from "./time.js";
import { createRangeFields, readRange } from "./time-fields.js";

// A node sends nothing until the whole report is ready.
const REPORT_TIMEOUT_MS = 600000;

// The initial period is the last whole month.
export function openReportForm(dam) {
  const { getEdge } = createCalendarGrid("month");
  const period = [-1, 0].map((offset) => getEdge(Date.now() / 1000, offset));
  const content = [
    createRangeFields(period),
    createField(
      "Sensors to plot, one per line",
      createElement("textarea", { name: "plot", placeholder: "Those that reached a limit" }),
    ),
    createTextField("Sensor of the reservoir level", "reservoir", null, {
      placeholder: "The first whose kind has “reservoir”",
    }),
    createCaption("The report is one HTML file that can be printed or sent."),
  ];
  openDialog(`Report for ${dam}`, content, "Download", async (form, signal) => {
    const url = formatUrl("report", {
      dam,
      ...readRange(form),
      timezone: getTimeZone(),
      plot: form.elements.plot.value.split("\n").filter((id) => id.trim()),
      reservoir: form.elements.reservoir.value || null,
    });
    const html = await sendRequest("GET", url, undefined, REPORT_TIMEOUT_MS);
    signal.throwIfAborted();
    const href = URL.createObjectURL(new Blob([html], { type: "text/html" }));
    const download = `${dam} ${form.elements.start.value.slice(0, 10)}.html`;
    createElement("a", { href, download }).click();
    URL.revokeObjectURL(href);
  });
}
