// Ends the session, or moves it to another node, without an answer from this one.
//
// The session cookie is unusable without the key cookie, which scripts can delete. Each host has
// its own cookies, so a sign-out also visits every other host that answers. The nodes record it
// for the remaining hosts.

import { session } from "./api.js";
import {
  DESTINATION_COOKIE,
  getCookie,
  KEY_COOKIE,
  setCookie,
  SIGN_OUT_COOKIE,
} from "./cookies.js";
import { createElement } from "./dom.js";
import { findRunningNode, isNodeRunning, listOtherHosts } from "./host-probes.js";
import { getParameter, setParameters } from "./route.js";

// The time within which the destination is expected to have set its cookies.
const MOVE_TIMEOUT_MS = 5000;
// The number of other nodes to which a sign-out is sent at once. One suffices to record it.
const NOTIFIED_NODE_COUNT = 4;

const loadTime = Date.now();

export function hasSession() {
  return getCookie(KEY_COOKIE) !== null;
}

export function isSessionEnded() {
  return !hasSession() && getCookie(DESTINATION_COOKIE) === null;
}

// Returns the URL of the node to which another tab has moved the session, or null during the move.
export function getSessionDestination() {
  const { url, time } = JSON.parse(decodeURIComponent(getCookie(DESTINATION_COOKIE)));
  return Date.now() - time < MOVE_TIMEOUT_MS ? null : url;
}

function submitForm(action, values) {
  const fields = Object.entries({ ...values, ticket: session.ticket }).map(([name, value]) =>
    createElement("input", { type: "hidden", name, value })
  );
  const form = createElement("form", { method: "post", action }, fields);
  document.body.append(form);
  form.submit();
}

// Returns whether the page has moved here from a host that a sign-out could not reach.
export function hasMissedSignOut() {
  const sourceLoadTime = getParameter("loaded");
  setParameters({ loaded: null });
  return sourceLoadTime !== null && Number(sourceLoadTime) < Number(getCookie(SIGN_OUT_COOKIE));
}

// Opens the current view on the node at `url`.
export function moveSession(url) {
  if (hasSession()) setParameters({ loaded: loadTime });
  const values = { key: getCookie(KEY_COOKIE) ?? "", route: location.hash.slice(1) };
  // Nodes on one host share the key, and other tabs may be loading from the destination with it.
  if (values.key && new URL(url).hostname !== location.hostname) {
    setCookie(DESTINATION_COOKIE, encodeURIComponent(JSON.stringify({ url, time: Date.now() })));
    setCookie(KEY_COOKIE, null);
  }
  submitForm(`${url}/sign-in`, values);
}

function replacePage(title, content = []) {
  document.title = `${title} · Rokstad`;
  document.body = createElement("body", {}, [
    createElement("main", {}, createElement("h1", {}, title), content),
  ]);
}

function deleteSessionCookies() {
  setCookie(DESTINATION_COOKIE, null);
  setCookie(KEY_COOKIE, null);
}

// Replaces the page. If this node does not answer, it offers the sign-in pages of `otherNodes`.
export async function endSession(otherNodes) {
  deleteSessionCookies();
  const anchors = [{ name: "this node", url: "" }, ...otherNodes].map(({ name, url }) =>
    createElement("a", { href: `${url}/sign-in` }, `Sign in on ${name}`)
  );
  replacePage("Signed out", anchors);
  if (await isNodeRunning(location.origin)) location.assign("/sign-in");
}

// Has the cluster record the sign-out, with requests that outlast the tab.
function reportSignOut(otherNodes) {
  const nodes = [...otherNodes].sort((first, second) => second.is_reachable - first.is_reachable);
  const body = new URLSearchParams({ ticket: session.ticket });
  // Without credentials, a late response cannot delete the cookies of the next session.
  /** @type {RequestInit} */
  const options = { method: "POST", body, mode: "no-cors", credentials: "omit", keepalive: true };
  for (const { url } of [{ url: "" }, ...nodes.slice(0, NOTIFIED_NODE_COUNT)]) {
    fetch(`${url}/sign-out`, options).catch(() => null);
  }
}

// Ends the browser's sessions on this host and on the hosts of `otherNodes`.
export async function endAllSessions(otherNodes) {
  const time = Date.now();
  reportSignOut(otherNodes);
  deleteSessionCookies();
  setCookie(SIGN_OUT_COOKIE, time);
  replacePage("Signing out…");
  const urls = listOtherHosts(otherNodes.map(({ url }) => url), location.origin);
  const firstUrl = await findRunningNode(urls);
  if (firstUrl === null) return endSession(otherNodes.slice(0, 3));
  submitForm(`${firstUrl}/sign-out`, {
    time,
    remaining_urls: listOtherHosts(urls, firstUrl).join(" "),
    return_url: location.origin,
  });
}
