import { createAlarmList } from "../alarm-list.js";
import { createAlarmLog } from "../alarm-log.js";
import { createAnnotationList } from "../annotations.js";
import { createAnchor, createCaption, createElement, createHeading, createTile } from "../dom.js";
import { createDriftPlot } from "../drift-plot.js";
import { openEntryForm } from "../entry-form.js";
import { formatDuration, formatLabel, formatTimeError, UNKNOWN } from "../format.js";
import { patchChildren } from "../patch.js";
import { createRegister } from "../register.js";
import { createSensorRuleList } from "../rule-list.js";
import {
  acceptsEntries,
  formatAirtime,
  formatRetries,
  formatSource,
  loadSensors,
  renderDrift,
  renderLoss,
  renderValue,
} from "../sensor-list.js";
import { createSeriesPlot } from "../series-plot.js";
import { createEntryList, createFormulaList } from "../sources.js";
import { formatTime } from "../time.js";
import { getLinkTime } from "../time-plot.js";

function createTiles(sensor) {
  const { latest, position } = sensor;
  const coordinates = position?.map((coordinate) => coordinate.toFixed(1)).join(", ");
  const tiles = [
    createTile(
      "Newest value",
      renderValue(sensor),
      `sampled ${formatTime(latest.timestamp)}${formatTimeError(latest)}`,
    ),
    createTile(
      "Age",
      formatDuration(latest.age),
      (sensor.link !== "" || sensor.interval_seconds > 1) &&
        `sampled every ${formatDuration(sensor.interval_seconds)}`,
    ),
    createTile("Position", coordinates ?? UNKNOWN, "x, y, z in metres"),
  ];
  if (sensor.link === "") return [...tiles, createTile("Source", formatSource(sensor))];
  return [
    ...tiles,
    createTile("Drift", renderDrift(sensor), "from its expected value"),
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
  const entries = createEntryList();
  const formulas = createFormulaList(id);
  const panels = [plot, entries, formulas, alarmList, driftPlot, ruleList, notes, register, log];
  const entryButton = createElement("button.primary", { hidden: true }, "Enter reading…");

  return {
    elements: [
      createHeading(id, caption, entryButton),
      tiles,
      ...panels.map(({ element }) => element),
    ],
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
        sensor.link !== "" && [" · ", createAnchor("link", sensor.link)],
        ...[sensor.kind, sensor.description].filter(Boolean).map((text) => ` · ${text}`),
      );
      patchChildren(tiles, createTiles(sensor));

      entryButton.hidden = !acceptsEntries(sensor);
      entryButton.onclick = () => openEntryForm(sensor);
      driftPlot.element.hidden = sensor.link === "";

      await Promise.all([
        plot.showSensor({ sensor, limits }),
        entries.showSensor(sensor),
        sensor.link === "" ? formulas.loadFormulas() : driftPlot.showSensor(sensor),
      ]);
    },
  };
}
