// Routing and polling. A view is { elements, refresh(fleet) }, created from the URL fragment.

import { createAlarmBadges } from "./alarm-list.js";
import { ConnectionError, getResource, sendRequest, session } from "./api.js";
import { createElement } from "./dom.js";
import { renewTicket, switchNodeIfUnready } from "./failover.js";
import { formatCount, formatTime } from "./format.js";
import { attachSearch } from "./search.js";
import { createAlarmsView } from "./views/alarms.js";
import { createDamView } from "./views/dam.js";
import { createFleetView } from "./views/fleet.js";
import { createLinksView, createLinkView } from "./views/link.js";
import { createNodesView } from "./views/nodes.js";
import { createRulesView } from "./views/rules.js";
import { createSensorView } from "./views/sensor.js";

const POLL_INTERVAL_MS = 5000;
const OUTDATED_AFTER_MS = 20000;
const VIEW_CONSTRUCTORS = new Map([
  ["fleet", createFleetView],
  ["dam", createDamView],
  ["link", createLinkView],
  ["links", createLinksView],
  ["sensor", createSensorView],
  ["alarms", createAlarmsView],
  ["rules", createRulesView],
  ["nodes", createNodesView],
]);

const findElement = (selector) => document.querySelector(selector);
let view, timer;
let requestNumber = 0;
let updatedAt = new Date();
let otherNodes = [];

function showBanner(isOutdated, ...content) {
  document.body.className = isOutdated ? "outdated" : "";
  findElement("#banner").replaceChildren(...content);
  findElement("#banner").hidden = content.length === 0;
}

function showFailure(error) {
  const alternatives = otherNodes.filter((node) => node.is_reachable).slice(0, 3);
  const anchors = (error instanceof ConnectionError ? alternatives : []).map(({ name, url }) =>
    createElement("a", { href: `${url}/${location.hash}` }, `Open ${name}`)
  );
  const time = formatTime(updatedAt.toISOString());
  showBanner(true, `Not updated since ${time} UTC. ${error.message}.`, ...anchors);
  document.title = "Not updated · Rokstad";
}

function showStatus({ cluster, alarms }) {
  const { counts, unavailable_links: links, failing_channels: channels } = alarms;
  const warnings = [
    links.length > 0 &&
    `Readings and alarms are unavailable for ${formatCount(links.length, "link")}: ` +
      `${links.slice(0, 5).join(", ")}${links.length > 5 ? ", …" : ""}`,
    channels.length > 0 && `Notifications are failing and being retried: ${channels.join(", ")}`,
  ];
  showBanner(false, ...warnings.filter(Boolean).map((text) => createElement("div", {}, text)));
  updatedAt = new Date();
  otherNodes = cluster.nodes.filter((node) => node.name !== cluster.answered_by);
  findElement("#alarm-summary").replaceChildren(createAlarmBadges(counts, links.length === 0));
  findElement("#updated").textContent = `Updated ${
    formatTime(updatedAt.toISOString())
  } from ${cluster.answered_by}.`;
  document.title = counts.unacknowledged ? `(${counts.unacknowledged}) Rokstad` : "Rokstad";
}

async function refreshView() {
  clearTimeout(timer);
  const number = ++requestNumber;
  try {
    const [cluster, alarms] = await Promise.all([
      getResource("cluster"),
      getResource("alarms", { partial: true, limit: 100 }),
    ]);
    if (number === requestNumber) await view.refresh({ cluster, alarms });
    if (number === requestNumber) showStatus({ cluster, alarms });
    await renewTicket();
  } catch (error) {
    if (number === requestNumber) showFailure(error);
  }
  if (number === requestNumber) timer = setTimeout(refreshView, POLL_INTERVAL_MS);
}

function parseRoute() {
  const [name, id = ""] = location.hash.slice(1).split("/");
  try {
    return VIEW_CONSTRUCTORS.has(name) ? [name, decodeURIComponent(id)] : ["fleet"];
  } catch {
    return ["fleet"];
  }
}

function openRoute() {
  const [name, id] = parseRoute();
  for (const anchor of document.querySelectorAll("nav a")) {
    anchor.classList.toggle("current", anchor.hash === `#${name}`);
  }
  for (const plot of document.querySelectorAll(".plot")) window.Plotly?.purge(plot);
  view = VIEW_CONSTRUCTORS.get(name)(id);
  document.body.classList.add("loading");
  findElement("main").replaceChildren(...view.elements);
  scrollTo(0, 0);
  refreshView();
}

// A request that hangs, or a suspended computer, must not leave old values looking current.
setInterval(() => {
  if (new Date() - updatedAt > OUTDATED_AFTER_MS && !document.body.matches(".outdated")) {
    showFailure(new ConnectionError("Waiting for this node"));
  }
}, 1000);
setInterval(() => {
  const isSuspected = !findElement("#banner").hidden;
  switchNodeIfUnready(isSuspected, otherNodes.map((node) => node.url));
}, POLL_INTERVAL_MS);

findElement("#user").textContent = `${session.name} (${session.role})`;
findElement("#sign-out").onclick = () =>
  sendRequest("DELETE", "/api/v1/session").then(() => location.assign("/sign-in"), showFailure);
attachSearch(findElement("#search"), findElement("#search-results"));
addEventListener("hashchange", openRoute);
addEventListener("refresh", refreshView);
document.addEventListener("visibilitychange", () => document.hidden || refreshView());
openRoute();
