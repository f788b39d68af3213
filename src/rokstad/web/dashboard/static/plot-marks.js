// Plotly shapes for the installations, flags and notes in a plot's range.

import { formatAnnotation } from "./annotations.js";
import { getResource } from "./api.js";
import { formatLabel } from "./format.js";
import { escapeLabel } from "./plotting.js";
import { convertToSeconds, convertToTimestamp } from "./time.js";

const MAX_LABEL_LENGTH = 50;
const MARK_COLOR = "#3c4956";
// Notes are drawn on this many rows in turn, so that the labels of adjacent ones stay apart.
const NOTE_ROW_COUNT = 4;
// As a fraction of the plot's height.
const NOTE_ROW_HEIGHT = 0.05;

// Resolves to the shapes for the sensors `ids`. With several sensors, each label names its own.
export async function loadMarkShapes(ids, range) {
  const [start, end] = range.map(convertToTimestamp);
  const [{ installations }, { annotations }] = await Promise.all([
    getResource("installations", { sensor: ids }),
    getResource("annotations", { sensor: ids, start, end }),
  ]);
  const clipTime = (timestamp) =>
    Math.min(Math.max(convertToSeconds(timestamp), range[0]), range[1]);

  function createLabel({ sensor_id: id }, text) {
    const excerpt = text.length > MAX_LABEL_LENGTH ? `${text.slice(0, MAX_LABEL_LENGTH)}…` : text;
    const prefix = id !== null && ids.length > 1 ? `${id} · ` : "";
    return { text: escapeLabel(prefix + excerpt), font: { size: 11 } };
  }

  function createInstallationShape(installation) {
    const { action, reason } = installation;
    const time = convertToSeconds(installation.start);
    const label = createLabel(installation, formatLabel(action) + (reason && `: ${reason}`));
    return {
      type: "line",
      yref: "paper",
      x0: time,
      x1: time,
      y0: 0,
      y1: 1,
      line: { color: MARK_COLOR, width: 1.5, dash: "dot" },
      label: {
        ...label,
        textposition: "end",
        textangle: 0,
        xanchor: 2 * time > range[0] + range[1] ? "right" : "left",
        yanchor: "top",
      },
    };
  }

  function createAnnotationShape(annotation, index) {
    const bottom = NOTE_ROW_HEIGHT * (index % NOTE_ROW_COUNT);
    const [x0, x1] = [annotation.start, annotation.end].map(clipTime);
    const side = x0 + x1 > range[0] + range[1] ? "right" : "left";
    return {
      type: "rect",
      layer: "below",
      yref: "paper",
      x0,
      x1,
      y0: bottom,
      y1: bottom + NOTE_ROW_HEIGHT,
      fillcolor: "#dcebc8",
      line: { color: "#7d9440", width: 1 },
      label: {
        ...createLabel(annotation, formatAnnotation(annotation)),
        textposition: `middle ${side}`,
      },
    };
  }

  const visible = installations.filter(({ start }) => clipTime(start) === convertToSeconds(start));
  return [...visible.map(createInstallationShape), ...annotations.map(createAnnotationShape)];
}
