// A plot of sensors at their positions. A click on one opens its page.

import { createSelect } from "./controls.js";
import { createCaption, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import {
  createValueAxis,
  drawPlot,
  escapeLabel,
  readAxisRanges,
  saveAxisRanges,
} from "./plotting.js";
import { formatRoute, setParameters } from "./route.js";

// Each key holds the indices of the horizontal and the vertical coordinate.
const PROJECTIONS = [["02", "Elevation (x, z)"], ["01", "Plan (x, y)"], ["12", "Section (y, z)"]];
const AXIS_NAMES = ["xaxis", "yaxis"];

// `describeSensor` returns the text below a sensor's id in its tooltip.
export function createPositionPlot(describeSensor, handleChange) {
  const element = createElement("div.plot");
  const caption = createCaption();
  const projectionSelect = createSelect("projection", "Projection", PROJECTIONS, () => {
    setParameters({ xaxis: null, yaxis: null });
    handleChange();
  });

  // Returns the sensors that have a position. Without any, the plot is hidden.
  function selectPositioned(sensors) {
    const members = sensors.filter((sensor) => sensor.position !== null);
    const omittedCount = sensors.length - members.length;
    caption.textContent = omittedCount
      ? `${formatCount(omittedCount, "sensor")} without position`
      : "";
    element.hidden = members.length === 0;
    return members;
  }

  function createTrace(name, members, marker) {
    const [horizontal, vertical] = projectionSelect.value;
    return {
      name,
      mode: "markers",
      marker,
      x: members.map((sensor) => sensor.position[horizontal]),
      y: members.map((sensor) => sensor.position[vertical]),
      customdata: members.map((sensor) => sensor.sensor_id),
      text: members.map((sensor) =>
        [sensor.sensor_id, describeSensor(sensor)].map(escapeLabel).join("<br>")
      ),
      hoverinfo: "text",
    };
  }

  function drawTraces(traces) {
    const [xaxis, yaxis] = [...projectionSelect.value].map((index) =>
      createValueAxis(`${"xyz"[index]} (m)`)
    );
    return drawPlot(element, traces, readAxisRanges({ xaxis, yaxis }, AXIS_NAMES), {
      plotly_relayout: (change) => saveAxisRanges(element, change, AXIS_NAMES),
      plotly_click: ({ points }) => location.assign(formatRoute("sensor", points[0].customdata)),
    });
  }

  return { element, caption, projectionSelect, selectPositioned, createTrace, drawTraces };
}
