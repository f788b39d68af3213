import { countAlarms, createAlarmBadges, createAlarmList, SEVERITIES } from "../alarm-list.js";
import { createBadge, createCaption, createElement, createTile } from "../dom.js";
import { formatCount, UNKNOWN } from "../format.js";
import { createLinkList, isLinkDown } from "../link-list.js";
import { patchChildren } from "../patch.js";
import { formatRoute } from "../route.js";

function createDamCard(dam, { cluster, alarms }) {
  const links = cluster.links.filter((link) => link.dams.includes(dam));
  const counts = alarms.dam_counts[dam] ?? {};
  const active = alarms.active_dam_counts[dam] ?? {};
  const downCount = links.filter(isLinkDown).length;
  const severity = downCount > 0 ? "critical" : (SEVERITIES.find((name) => active[name]) ?? "");
  const isComplete = !links.some(({ link }) => alarms.unavailable_links.includes(link));
  return createElement(`a.card.${severity}`, { href: formatRoute("dam", dam) }, [
    createElement("h2", {}, dam),
    createCaption(
      `${formatCount(links.length, "link")} `,
      downCount > 0 && createBadge(`${downCount} down`, "critical"),
    ),
    createAlarmBadges(counts, isComplete, active),
  ]);
}

// While links are unavailable, `count` is only a lower bound.
function createCountTile(title, count, caption, unavailableCount) {
  if (unavailableCount === 0) return createTile(title, formatCount(count), caption);
  const text = count > 0 ? `At least ${formatCount(count)}` : UNKNOWN;
  return createTile(title, text, `unavailable for ${formatCount(unavailableCount, "link")}`);
}

function createTiles({ cluster: { links, nodes }, alarms }, damCount) {
  const { counts, unavailable_links: unavailableLinks } = alarms;
  const sumLinks = (field) => links.reduce((sum, link) => sum + link[field], 0);
  const upCount = links.length - links.filter(isLinkDown).length;
  const reachableCount = nodes.filter((node) => node.is_reachable).length;
  const openText = `of ${formatCount(countAlarms(counts))} open`;
  return [
    createCountTile(
      "Unacknowledged alarms",
      counts.unacknowledged ?? 0,
      openText,
      unavailableLinks.length,
    ),
    createTile(
      "Sensors",
      formatCount(sumLinks("sensor_count")),
      `on ${formatCount(damCount, "dam")}`,
    ),
    createCountTile(
      "Drifting sensors",
      sumLinks("drifting_count"),
      "unlike their neighbours",
      links.filter((link) => !link.is_available).length,
    ),
    createTile("Links up", `${upCount} of ${links.length}`),
    createTile("Nodes reachable", `${reachableCount} of ${nodes.length}`),
  ];
}

export function listDams(cluster) {
  return [...new Set(cluster.links.flatMap((link) => link.dams))].sort();
}

export function createFleetView() {
  const tiles = createElement("div.tiles");
  const cards = createElement("div.cards");
  const alarmList = createAlarmList(5);
  const linkList = createLinkList(10);
  return {
    elements: [createElement("h1", {}, "Fleet"), tiles, cards, alarmList.element, linkList.element],
    async refresh(fleet) {
      const dams = listDams(fleet.cluster);
      patchChildren(tiles, createTiles(fleet, dams.length));
      patchChildren(cards, dams.map((dam) => createDamCard(dam, fleet)));
      linkList.showLinks(fleet.cluster.links, fleet);
      await alarmList.showAlarms(fleet.alarms);
    },
  };
}
