// A sensor's expected value and residual. They are estimates, so they have a panel of their own.

import { createCommentField } from "./alarm-actions.js";
import { getResource, isOperator, postResource, requestRefresh } from "./api.js";
import { openDialog } from "./dialog.js";
import { createAnchors, createBadge, createButton, createElement, createPanel } from "./dom.js";
import { formatKind } from "./format.js";
import { patchChildren } from "./patch.js";
import { createValueAxis, getSeverityColor, SERIES_COLORS } from "./plotting.js";
import { createFixedGrid, createGridQuery, positionRows, selectInstallations } from "./series.js";
import { createEnvelopeTrace, createLineTrace } from "./series-traces.js";
import { convertToSeconds, formatTime } from "./time.js";
import { createTimePlot } from "./time-plot.js";

// The finest step at which the residual is plotted.
const MIN_STEP_SECONDS = 60;

// `selectors` is { sensor } or, for a link-wide change, { link }, each with an array of one id.
export function confirmDriftAcceptance(selectors) {
  const text = "The alarm ends, and a new reference is learned from the next readings. " +
    "Accept only a change whose cause you know. It is logged with your name.";
  const content = [createElement("p", {}, text), createCommentField()];
  openDialog(
    `Accept the new behaviour of ${selectors.sensor ?? selectors.link}?`,
    content,
    "Accept",
    async ({ elements }) => {
      await postResource("drift/acceptances", { ...selectors, comment: elements.comment.value });
      requestRefresh();
    },
    selectors,
  );
}

function createFigure(sensor, rows) {
  const color = getSeverityColor("advisory");
  const createTrace = (field, name, yaxis, line) => ({
    ...createLineTrace(sensor, rows.map((row) => ({ ...row, mean: row[field] })), line),
    name,
    yaxis,
  });
  const band = rows.map(({ x, tolerance }) => ({ x, min: -tolerance, max: tolerance }));
  return {
    traces: [
      createTrace("measured", "Measured", "y2", { color: SERIES_COLORS[0], width: 1.6 }),
      createTrace("expected", "Expected (estimate)", "y2", { color, width: 1.6, dash: "dash" }),
      createTrace("residual", "Residual", "y3", { color, width: 1.6 }),
      { ...createEnvelopeTrace(band, "#8794a0"), name: "Healthy range", yaxis: "y3" },
    ],
    // The readings' plot has "yaxis", under which the URL holds its zoom.
    layout: {
      yaxis2: { ...createValueAxis(formatKind(sensor)), domain: [0.48, 1] },
      yaxis3: { ...createValueAxis("Residual"), domain: [0, 0.42] },
    },
  };
}

function renderStatus(
  { neighbours, reference_time: referenceTime, drifting_since: since, accepted },
) {
  return [
    since !== null && [createBadge("Drifting", "advisory"), ` since ${formatTime(since)}. `],
    accepted !== null &&
    `New behaviour accepted by ${accepted.user}, ${formatTime(accepted.time)}${
      accepted.comment && `: ${accepted.comment}`
    }. `,
    neighbours.length === 0 ? "This sensor has no reference yet, so it has no expected value." : [
      `Estimated, not measured, from its relation at ${formatTime(referenceTime)} `,
      "to these sensors, by weight: ",
      createAnchors("sensor", neighbours.map((neighbour) => neighbour.sensor_id)),
    ],
  ];
}

export function createDriftPlot(id, linkedPlots) {
  const plot = createTimePlot(loadFigure, linkedPlots);
  const status = createElement("p.empty.muted");
  const button = createButton(
    "Accept new behaviour…",
    () => confirmDriftAcceptance({ sensor: [id] }),
    { hidden: true },
  );
  let sensor;

  async function loadFigure(range) {
    const grid = createFixedGrid(range, Math.max(MIN_STEP_SECONDS, sensor.interval_seconds));
    const drift = await getResource("drift/series", {
      sensor: id,
      ...createGridQuery(grid, range),
    });
    patchChildren(status, renderStatus(drift));
    button.hidden = !isOperator || drift.drifting_since === null;
    if (drift.neighbours.length === 0) return null;
    const { installations } = await getResource("installations", { sensor: id });
    const hasPresentUnit = ({ start }) =>
      selectInstallations(installations, [start, grid.getEdge(start, 1)]).every(({ unit }) =>
        unit === sensor.unit
      );
    const rows = drift.series.map((row) => ({ ...row, start: convertToSeconds(row.timestamp) }))
      .filter(hasPresentUnit);
    const figure = createFigure(sensor, positionRows(rows, grid, range));
    return { ...figure, description: grid.description };
  }

  function showSensor(newSensor) {
    sensor = newSensor;
    return plot.showSensors([sensor]);
  }

  return {
    element: createPanel("Expected value", [plot.caption, button], status, plot.elements),
    showSensor,
  };
}
