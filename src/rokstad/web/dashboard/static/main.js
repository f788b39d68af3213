// Routing and polling. A view is { elements, refresh(fleet) }, created from the URL fragment.

import { createAlarmBadges } from "./alarm-list.js";
import { ConnectionError, getResource, isRecorder, session, verifySession } from "./api.js";
import { createElement, createHeading } from "./dom.js";
import { exportDraft, importDraft } from "./drafts.js";
import { findFailoverUrl } from "./failover.js";
import { formatCount, formatSentence } from "./format.js";
import { patchChildren } from "./patch.js";
import { purgePlots } from "./plotting.js";
import { parseRoute } from "./route.js";
import { createSearch } from "./search.js";
import {
  endAllSessions,
  endSession,
  getSessionDestination,
  hasMissedSignOut,
  hasSession,
  isSessionEnded,
  moveSession,
} from "./session.js";
import { formatTime, getTimeZone } from "./time.js";
import { attachTimeZoneSelect } from "./time-zone-select.js";
import { createAlarmsView } from "./views/alarms.js";
import { createCompareView } from "./views/compare.js";
import { createDamView } from "./views/dam.js";
import { createEntryView } from "./views/entry.js";
import { createExtremesView } from "./views/extremes.js";
import { createFleetView } from "./views/fleet.js";
import { createLinksView, createLinkView } from "./views/link.js";
import { createNodesView } from "./views/nodes.js";
import { createRulesView } from "./views/rules.js";
import { createSensorView } from "./views/sensor.js";
import { createTokensView } from "./views/tokens.js";

const POLL_INTERVAL_MS = 5000;
const OUTDATED_AFTER_MS = 20000;
const VIEW_CONSTRUCTORS = {
  fleet: createFleetView,
  dam: createDamView,
  entry: createEntryView,
  extremes: createExtremesView,
  link: createLinkView,
  links: createLinksView,
  sensor: createSensorView,
  compare: createCompareView,
  alarms: createAlarmsView,
  rules: createRulesView,
  nodes: createNodesView,
  tokens: createTokensView,
};

const findElement = (selector) => document.querySelector(selector);
let view, timer, timeZoneWarning;
let requestNumber = 0;
let updatedAt = new Date();
// True once the session has ended or moved, after which the page sends no more requests.
let isClosed = false;
let otherNodes = JSON.parse(document.body.dataset.nodes);

function showBanner(isOutdated, ...content) {
  document.body.className = isOutdated ? "outdated" : "";
  patchChildren(findElement("#banner"), content);
  findElement("#banner").hidden = content.length === 0;
}

function listAlternativeNodes() {
  return otherNodes.filter((node) => node.is_reachable).slice(0, 3);
}

function showFailure(error) {
  const anchors = (error instanceof ConnectionError ? listAlternativeNodes() : []).map((
    { name, url },
  ) => createElement("a", { href: `${url}/${location.hash}` }, `Open ${name}`));
  const time = formatTime(updatedAt.toISOString());
  showBanner(true, `Not updated since ${time} ${getTimeZone()}. ${error.message}.`, ...anchors);
  document.title = "Not updated · Rokstad";
}

function renderUser({ name, role, dams, expires_at: expiryTime }) {
  const restrictions = [
    dams && `${dams.join(", ")} only`,
    expiryTime && `until ${formatTime(expiryTime)}`,
  ];
  return [`${name} (${role})`, createElement("small", {}, restrictions.filter(Boolean).join(", "))];
}

function showStatus({ cluster, alarms }) {
  const { counts, unavailable_links: links, failing_channels: channels } = alarms;
  const warnings = [
    links.length > 0 &&
    `Readings and alarms are unavailable for ${formatCount(links.length, "link")}: ` +
      `${links.slice(0, 5).join(", ")}${links.length > 5 ? ", …" : ""}`,
    channels.length > 0 && `Notifications are failing and being retried: ${channels.join(", ")}`,
    ...cluster.problems,
    timeZoneWarning,
  ];
  showBanner(false, ...warnings.filter(Boolean).map((text) => createElement("div", {}, text)));
  patchChildren(findElement("#user"), renderUser(session));
  updatedAt = new Date();
  patchChildren(findElement("#alarm-summary"), createAlarmBadges(counts, links.length === 0));
  findElement("#updated").textContent = `All times are in ${getTimeZone()}. ` +
    `Updated ${formatTime(updatedAt.toISOString())} from ${cluster.answered_by}.`;
  const countText = `${counts.unacknowledged || ""}${links.length > 0 ? "?" : ""}`;
  document.title = countText ? `(${countText}) Rokstad` : "Rokstad";
}

// An id in the URL that the inventory lacks is not a failure of the node, so the page stays current.
async function loadView(fleet) {
  const loadedView = view;
  let elements = view.elements;
  try {
    await view.refresh(fleet);
  } catch (error) {
    if (error.status !== 400 || !error.message.endsWith("is not in the inventory")) throw error;
    const text = `${formatSentence(error.message)} Check the address, or use the search.`;
    elements = [createHeading("Not found"), createElement("p", {}, text)];
  }
  const main = findElement("main");
  if (loadedView === view && main.firstChild !== elements[0]) main.replaceChildren(...elements);
}

async function refreshView() {
  if (isClosed) return;
  clearTimeout(timer);
  const number = ++requestNumber;
  try {
    const [cluster, alarms] = await Promise.all([
      getResource("cluster"),
      getResource("alarms", { partial: true, limit: 100 }),
      verifySession(),
    ]);
    otherNodes = cluster.nodes.filter((node) => node.name !== cluster.answered_by);
    if (number === requestNumber) await loadView({ cluster, alarms });
    if (number === requestNumber) showStatus({ cluster, alarms });
  } catch (error) {
    if (number === requestNumber) showFailure(error);
  }
  if (number === requestNumber) timer = setTimeout(refreshView, POLL_INTERVAL_MS);
}

function openRoute() {
  if (isClosed) return;
  timeZoneWarning = applyTimeZone();
  const [requestedName, id] = parseRoute();
  const name = Object.hasOwn(VIEW_CONSTRUCTORS, requestedName) ? requestedName : "fleet";
  for (const anchor of findElement("nav").children) {
    anchor.classList.toggle("current", anchor.hash === `#${name}`);
  }
  purgePlots();
  view = VIEW_CONSTRUCTORS[name](id);
  document.body.classList.add("loading");
  findElement("main").replaceChildren(...view.elements);
  scrollTo(0, 0);
  refreshView();
}

function closePage() {
  isClosed = true;
  requestNumber += 1;
  intervals.forEach(clearInterval);
}

// Precedes a navigation. The user can stop that, and the page must then not look current.
function leavePage() {
  closePage();
  exportDraft();
  showFailure(new ConnectionError("Leaving this page. Reload it if nothing happens"));
}

function signOut() {
  closePage();
  endAllSessions(otherNodes);
}

function followSignOut() {
  closePage();
  endSession(listAlternativeNodes());
}

// Leaves a failed node, and follows another tab that has ended or moved the session.
async function checkSession() {
  const urls = otherNodes.map((node) => node.url);
  const failoverUrl = await findFailoverUrl(!findElement("#banner").hidden, urls);
  if (isClosed) return;
  if (isSessionEnded()) return followSignOut();
  const url = hasSession() ? failoverUrl : getSessionDestination();
  if (url === null) return;
  leavePage();
  moveSession(url);
}

function openSignIn() {
  if (isClosed || !hasSession()) return;
  // Each refused request calls this, and a further navigation would cancel the pending one.
  leavePage();
  location.assign(`/sign-in${location.hash}`);
}

function reloadPage() {
  if (isClosed) return;
  leavePage();
  location.reload();
}

// A request that hangs, or a suspended computer, must not leave old values looking current.
function checkUpdateAge() {
  if (Date.now() - updatedAt.getTime() > OUTDATED_AFTER_MS && !document.body.matches(".outdated")) {
    showFailure(new ConnectionError("Waiting for this node"));
  }
}

const intervals = [setInterval(checkUpdateAge, 1000), setInterval(checkSession, POLL_INTERVAL_MS)];
const applyTimeZone = attachTimeZoneSelect(findElement("#time-zone"), openRoute);
findElement("#sign-out").onclick = signOut;
if (isRecorder) findElement("nav").append(createElement("a", { href: "#entry" }, "Enter"));
if (session.role === "admin") {
  findElement("nav").append(createElement("a", { href: "#tokens" }, "Tokens"));
}
findElement("nav").after(createSearch("Search", "Search dams, links and sensors"));
addEventListener("unauthorized", openSignIn);
addEventListener("userchange", reloadPage);
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
addEventListener("hashchange", openRoute);
addEventListener("refresh", refreshView);
document.addEventListener("visibilitychange", () => document.hidden || refreshView());
importDraft();
if (hasMissedSignOut()) followSignOut();
openRoute();
