import { countAlarms, createAlarmList } from "../alarm-list.js";
import { createAnnotationList } from "../annotations.js";
import { getResource } from "../api.js";
import { createButton, createCaption, createElement, createHeading } from "../dom.js";
import { formatCount } from "../format.js";
import { createLinkList } from "../link-list.js";
import { openReportForm } from "../report-form.js";
import { formatRoute } from "../route.js";
import { createSensorList, loadSensors } from "../sensor-list.js";
import { createSensorMap } from "../sensor-map.js";

// The largest `limit` of /alarms.
const MAX_LISTED_COUNT = 20000;

// `list` has only the most urgent alarms of `dam`, and the map needs every active one.
async function loadAllAlarms(dam, list) {
  if (list.alarms.length >= countAlarms(list.counts)) return list.alarms;
  const links = countAlarms(list.counts) > MAX_LISTED_COUNT
    ? Object.keys(list.link_counts)
    : [null];
  const pages = [];
  for (const link of links) {
    pages.push(await getResource("alarms", { dam, link, partial: true, limit: MAX_LISTED_COUNT }));
  }
  return pages.flatMap((page) => page.alarms);
}

export function createDamView(dam) {
  const caption = createCaption();
  const map = createSensorMap();
  const alarmList = createAlarmList(5);
  const linkList = createLinkList(10);
  const sensorList = createSensorList();
  const notes = createAnnotationList({ dam });
  const panels = [map, alarmList, linkList, sensorList, notes].map(({ element }) => element);
  return {
    elements: [
      createHeading(
        dam,
        caption,
        createElement("div.toolbar", {}, [
          createButton("What moved?", () => location.assign(formatRoute("extremes", dam))),
          createButton("Report…", () => openReportForm(dam)),
        ]),
      ),
      ...panels,
    ],
    async refresh(fleet) {
      const [sensors, alarms] = await Promise.all([
        loadSensors({ dam }),
        alarmList.loadAlarms({ dam }).then((list) => loadAllAlarms(dam, list)),
        notes.loadAnnotations(),
      ]);
      const inService = sensors.filter((sensor) => sensor.problem !== "Retired");
      const currentCount = sensors.filter((sensor) => sensor.problem === null).length;
      caption.textContent = `${formatCount(inService.length, "sensor")}, ${
        formatCount(currentCount)
      } with a current value`;
      linkList.showLinks(fleet.cluster.links.filter((link) => link.dams.includes(dam)), fleet);
      sensorList.showSensors(sensors);
      await map.showSensors(sensors, alarms);
    },
  };
}
