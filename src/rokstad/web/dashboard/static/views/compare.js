import { requestRefresh } from "../api.js";
import { loadOverlayFigure, loadScatterFigure } from "../comparison-figures.js";
import { addOptions, createSelect } from "../controls.js";
import { createButton, createHeading, createPanel } from "../dom.js";
import { SERIES_COLORS } from "../plotting.js";
import { getParameter, getParameterValues, setParameters } from "../route.js";
import { createSearch } from "../search.js";
import { loadSensors, SENSOR_COLUMNS } from "../sensor-list.js";
import { createTable } from "../table.js";
import { createTimePlot } from "../time-plot.js";

const MAX_SENSOR_COUNT = SERIES_COLORS.length;

function getSensorIds() {
  return [...new Set(getParameterValues("sensor"))];
}

export function createCompareView() {
  const plot = createTimePlot(loadFigure);
  const axisSelect = createSelect("against", "Horizontal axis", [], plot.resetZoom);
  const search = createSearch(
    "Add a sensor",
    "Add a sensor",
    (id) => setSensorIds([...getSensorIds(), id]),
  );
  const renderRemoval = ({ sensor_id: id }) =>
    createButton("Remove", () => setSensorIds(getSensorIds().filter((other) => other !== id)));
  const columns = [...SENSOR_COLUMNS, { title: "", style: "number", render: renderRemoval }];
  const emptyText = `Add up to ${MAX_SENSOR_COUNT} sensors of any kind and dam.`;
  const table = createTable("sensors", columns, (sensor) => sensor.sensor_id, { emptyText });
  const plotPanel = createPanel(
    "Readings",
    [plot.caption, axisSelect, plot.controls],
    plot.elements,
  );
  let sensors = [];

  function updateControls() {
    const ids = getSensorIds();
    search.hidden = ids.length >= MAX_SENSOR_COUNT;
    plotPanel.hidden = ids.length === 0;
    axisSelect.hidden = ids.length < 2;
    axisSelect.replaceChildren();
    addOptions(axisSelect, [["", "Over time"], ...ids.map((id) => [id, `Against ${id}`])]);
  }

  function setSensorIds(ids) {
    setParameters({ sensor: [...new Set(ids)] });
    plot.clearValueRanges();
    updateControls();
    requestRefresh();
  }

  function loadFigure(range) {
    const xSensor = sensors.find((sensor) => sensor.sensor_id === getParameter("against"));
    if (xSensor === undefined || sensors.length < 2) return loadOverlayFigure(sensors, range);
    return loadScatterFigure(xSensor, sensors.filter((sensor) => sensor !== xSensor), range);
  }

  updateControls();
  return {
    elements: [
      createHeading("Compare"),
      createPanel("Sensors", [search], table.element),
      plotPanel,
    ],
    async refresh() {
      const ids = getSensorIds();
      if (ids.length > MAX_SENSOR_COUNT) {
        throw new Error(
          `At most ${MAX_SENSOR_COUNT} sensors can be compared, and the URL has ${ids.length}`,
        );
      }
      const loaded = ids.length > 0 ? await loadSensors({ sensor: ids }) : [];
      if (JSON.stringify(ids) !== JSON.stringify(getSensorIds())) return;
      sensors = ids.map((id) => loaded.find((sensor) => sensor.sensor_id === id));
      table.setRows(sensors);
      if (sensors.length > 0) await plot.showSensors(sensors);
    },
  };
}
