import { createAlarmList } from "../alarm-list.js";
import { createAlarmLog } from "../alarm-log.js";
import { createAnnotationList } from "../annotations.js";
import { createAnchor, createCaption, createElement, createHeading, createTile } from "../dom.js";
import { createDriftPlot } from "../drift-plot.js";
import { formatDuration, formatLabel, formatTimeError, UNKNOWN } from "../format.js";
import { patchChildren } from "../patch.js";
import { createRegister } from "../register.js";
import { createSensorRuleList } from "../rule-list.js";
import {
  formatAirtime,
  formatRetries,
  loadSensors,
  renderDrift,
  renderLoss,
  renderValue,
} from "../sensor-list.js";
import { createSeriesPlot } from "../series-plot.js";
import { formatTime } from "../time.js";
import { getLinkTime } from "../time-plot.js";

function createTiles(sensor) {
  const { latest, position } = sensor;
  const coordinates = position?.map((coordinate) => coordinate.toFixed(1)).join(", ");
  return [
    createTile(
      "Newest value",
      renderValue(sensor),
      `sampled ${formatTime(latest.timestamp)}${formatTimeError(latest)}`,
    ),
    createTile(
      "Age",
      formatDuration(latest.age),
      `sampled every ${formatDuration(sensor.interval_seconds)}`,
    ),
    createTile("Drift", renderDrift(sensor), "from its expected value"),
    createTile("Position", coordinates ?? UNKNOWN, "x, y, z in metres"),
    createTile(
      "Coding",
      formatLabel(sensor.mode),
      `rate version ${sensor.rate_version ?? UNKNOWN}`,
    ),
    createTile(
      "Loss",
      renderLoss(sensor),
      sensor.loss === null
        ? "not measured yet"
        : `${formatRetries(sensor)} retries per block, ${formatAirtime(sensor)} of the airtime`,
    ),
  ];
}

export function createSensorView(id) {
  const selectors = { sensor: id };
  const caption = createCaption();
  const tiles = createElement("div.tiles");
  const linkedPlots = [];
  const plot = createSeriesPlot(id, linkedPlots);
  const driftPlot = createDriftPlot(id, linkedPlots);
  const alarmList = createAlarmList(10);
  const ruleList = createSensorRuleList(id);
  const log = createAlarmLog(10);
  let linkTime = 0;
  const notes = createAnnotationList(selectors, plot.getRange, () => linkTime);
  const register = createRegister(id);
  const panels = [plot, alarmList, driftPlot, ruleList, notes, register, log].map(({ element }) =>
    element
  );

  return {
    elements: [createHeading(id, caption), tiles, ...panels],
    async refresh() {
      const [[sensor], limits] = await Promise.all([
        loadSensors(selectors),
        ruleList.loadLimits(),
        alarmList.loadAlarms(selectors),
        log.loadEvents(selectors),
        notes.loadAnnotations(),
        register.loadInstallations(),
      ]);
      linkTime = sensor.latest.timestamp == null ? 0 : getLinkTime(sensor);

      patchChildren(
        caption,
        createAnchor("dam", sensor.dam),
        " · ",
        createAnchor("link", sensor.link),
        ...[sensor.kind, sensor.description].filter(Boolean).map((text) => ` · ${text}`),
      );
      patchChildren(tiles, createTiles(sensor));

      await Promise.all([plot.showSensor({ sensor, limits }), driftPlot.showSensor(sensor)]);
    },
  };
}
