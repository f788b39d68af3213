import { createAlarmList } from "../alarm-list.js";
import { createAnnotationList } from "../annotations.js";
import { createButton, createCaption, createHeading } from "../dom.js";
import { formatCount } from "../format.js";
import { createLinkList } from "../link-list.js";
import { openReportForm } from "../report-form.js";
import { createSensorList, loadSensors } from "../sensor-list.js";
import { createSensorMap } from "../sensor-map.js";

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
      createHeading(dam, caption, createButton("Report…", () => openReportForm(dam))),
      ...panels,
    ],
    async refresh(fleet) {
      const [sensors, alarms] = await Promise.all([
        loadSensors({ dam }),
        alarmList.loadAlarms({ dam }),
        notes.loadAnnotations(),
      ]);
      const currentCount = sensors.filter((sensor) => sensor.problem === null).length;
      caption.textContent = `${formatCount(sensors.length, "sensor")}, ${
        formatCount(currentCount)
      } with a current value`;
      linkList.showLinks(fleet.cluster.links.filter((link) => link.dams.includes(dam)), fleet);
      sensorList.showSensors(sensors);
      await map.showSensors(sensors, alarms);
    },
  };
}
