// Ends the session, or moves it to another node, without an answer from this one.
//
// The session cookie is unusable without the key cookie, which scripts can delete. Only one host
// has the key at a time, so deleting it ends the session for all tabs and nodes.

import { getResource, session } from "./api.js";
import { createElement } from "./dom.js";

const KEY_COOKIE = "__Host-rokstad_key";
// The local storage item that tells other tabs to which node the session has moved.
const DESTINATION_ITEM = "session-destination";
// The time within which the destination is expected to have set its cookies.
const MOVE_TIMEOUT_MS = 5000;
const TICKET_RENEWAL_MS = 60000;

let { ticket } = session;
let ticketTime = Date.now();
localStorage.removeItem(DESTINATION_ITEM);

function getKey() {
  return document.cookie.match(`(?:^|; )${KEY_COOKIE}=([^;]*)`)?.[1] ?? null;
}

function deleteKey() {
  document.cookie = `${KEY_COOKIE}=; Path=/; Secure; SameSite=Strict; Max-Age=0`;
}

export function hasSession() {
  return getKey() !== null;
}

export function isSessionEnded() {
  return !hasSession() && localStorage.getItem(DESTINATION_ITEM) === null;
}

// Returns the URL of the node to which another tab has moved the session, or null during the move.
export function getSessionDestination() {
  const { url, time } = JSON.parse(localStorage.getItem(DESTINATION_ITEM));
  return Date.now() - time < MOVE_TIMEOUT_MS ? null : url;
}

export async function renewTicket() {
  if (Date.now() - ticketTime < TICKET_RENEWAL_MS) return;
  ({ ticket } = await getResource("session"));
  ticketTime = Date.now();
}

// Opens the current view on the node at `url`.
export function moveSession(url) {
  const values = { ticket, key: getKey() ?? "", route: location.hash.slice(1) };
  const fields = Object.entries(values).map(([name, value]) =>
    createElement("input", { type: "hidden", name, value })
  );
  const form = createElement("form", { method: "post", action: `${url}/sign-in` }, fields);
  localStorage.setItem(DESTINATION_ITEM, JSON.stringify({ url, time: Date.now() }));
  deleteKey();
  document.body.append(form);
  form.submit();
}

// Replaces the page. If this node does not answer, it offers the sign-in pages of `otherNodes`.
export async function endSession(otherNodes) {
  localStorage.removeItem(DESTINATION_ITEM);
  deleteKey();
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
