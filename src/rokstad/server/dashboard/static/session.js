// Ends the session, or moves it to another node, without an answer from this one.
//
// The session cookie is unusable without the key cookie, which scripts can delete. Only one host
// has the key at a time, so deleting it ends the session for all tabs and nodes.

import { getResource, session } from "./api.js";
import { createElement } from "./dom.js";

const KEY_COOKIE = "__Host-rokstad_key";
// Tells other tabs to which node the session has moved. Like the key, all ports of a host share it.
const DESTINATION_COOKIE = "__Host-rokstad_destination";
// The time within which the destination is expected to have set its cookies.
const MOVE_TIMEOUT_MS = 5000;
const TICKET_RENEWAL_MS = 60000;

let { ticket } = session;
let ticketTime = Date.now();

function getCookie(name) {
  return document.cookie.match(`(?:^|; )${name}=([^;]*)`)?.[1] ?? null;
}

// A `value` of null deletes the cookie.
function setCookie(name, value) {
  const expiry = value === null ? "; Max-Age=0" : "";
  document.cookie = `${name}=${value ?? ""}; Path=/; Secure; SameSite=Strict${expiry}`;
}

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

export async function renewTicket() {
  if (Date.now() - ticketTime < TICKET_RENEWAL_MS) return;
  ({ ticket } = await getResource("session"));
  ticketTime = Date.now();
}

// Opens the current view on the node at `url`.
export function moveSession(url) {
  const values = { ticket, key: getCookie(KEY_COOKIE) ?? "", route: location.hash.slice(1) };
  const fields = Object.entries(values).map(([name, value]) =>
    createElement("input", { type: "hidden", name, value })
  );
  const form = createElement("form", { method: "post", action: `${url}/sign-in` }, fields);
  // Nodes on one host share the key, and other tabs may be loading from the destination with it.
  if (values.key && new URL(url).hostname !== location.hostname) {
    setCookie(DESTINATION_COOKIE, encodeURIComponent(JSON.stringify({ url, time: Date.now() })));
    setCookie(KEY_COOKIE, null);
  }
  document.body.append(form);
  form.submit();
}

// Replaces the page. If this node does not answer, it offers the sign-in pages of `otherNodes`.
export async function endSession(otherNodes) {
  setCookie(DESTINATION_COOKIE, null);
  setCookie(KEY_COOKIE, null);
  const anchors = [{ name: "this node", url: "" }, ...otherNodes].map(({ name, url }) =>
    createElement("a", { href: `${url}/sign-in` }, `Sign in on ${name}`)
  );
  document.title = "Signed out · Rokstad";
  document.body = createElement("body", {}, [
    createElement("main", {}, createElement("h1", {}, "Signed out"), anchors),
  ]);
  const response = await fetch("/healthz", { cache: "no-store" }).catch(() => null);
  if (response?.ok) location.assign("/sign-in");
}
