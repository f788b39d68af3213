import { createAlarmList } from "../alarm-list.js";
import { createAnchors, createCaption, createElement, createHeading, createTile } from "../dom.js";
import { UNKNOWN } from "../format.js";
import { createLinkList, LINK_STATISTICS, renderLinkState } from "../link-list.js";
import { patchChildren } from "../patch.js";
import { createSensorList, loadSensors } from "../sensor-list.js";
import { formatTime } from "../time.js";

export function createLinksView() {
  const linkList = createLinkList(50);
  return {
    elements: [createHeading("Links"), linkList.element],
    refresh: (fleet) => linkList.showLinks(fleet.cluster.links, fleet),
  };
}

export function createLinkView(id) {
  const caption = createCaption();
  const tiles = createElement("div.tiles");
  const alarmList = createAlarmList(5);
  const sensorList = createSensorList();
  return {
    elements: [createHeading(id, caption), tiles, alarmList.element, sensorList.element],
    async refresh({ cluster }) {
      const [sensors] = await Promise.all([
        loadSensors({ link: id }),
        alarmList.loadAlarms({ link: id }),
      ]);
      const link = cluster.links.find((candidate) => candidate.link === id);
      patchChildren(
        caption,
        createAnchors("dam", link.dams),
        ` · owner ${link.owner ?? UNKNOWN} · replicas ${link.replicas.join(", ")}`,
        ` · link time ${formatTime(link.time)}`,
      );
      patchChildren(
        tiles,
        createTile("State", renderLinkState(link)),
        ...LINK_STATISTICS.map(({ title, render }) => createTile(title, render(link))),
      );
      sensorList.showSensors(sensors);
    },
  };
}
