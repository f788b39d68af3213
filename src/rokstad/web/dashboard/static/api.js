// Requests to the node that served the page. The session cookie authenticates them.

import { getCookie, KEY_COOKIE } from "./cookies.js";
import { encodeParameters } from "./route.js";
import { getTimeZone } from "./time.js";

const TIMEOUT_MS = 15000;
const CSV_DIALECT = (0.5).toLocaleString().includes(",") ? "excel-semicolon" : "excel";

export class ConnectionError extends Error {}

// The generation of the configuration in the last response.
let generation = null;
// The last change, while its outcome is unknown. Repeating it must not apply it twice.
let pendingChange = null;
// The promise of the change request that is in flight, until `takeRunningChange` returns it.
let runningChange = null;
// The key cookie with which `session` was last verified.
let verifiedKey = null;

export function getPendingChange() {
  return pendingChange;
}

// `change` is a result of `getPendingChange` in the page that this one replaces.
export function restorePendingChange(change) {
  pendingChange = change;
}

export function takeRunningChange() {
  const request = runningChange;
  runningChange = null;
  return request;
}

// Another tab can replace the cookies by signing in. Throws if they are now another user's.
export async function verifySession() {
  const key = getCookie(KEY_COOKIE);
  if (key === verifiedKey) return;
  const current = await getResource("session");
  const serializeUser = ({ name, role, dams }) => JSON.stringify([name, role, dams]);
  if (serializeUser(current) !== serializeUser(session)) {
    dispatchEvent(new Event("userchange"));
    throw new Error(`Another tab has signed in as ${current.name}`);
  }
  Object.assign(session, current);
  verifiedKey = key;
}

function isChange(method, path) {
  return method !== "GET" && !path.endsWith("/preview");
}

function identifyChange(method, path, body) {
  if (!isChange(method, path) || generation === null) return null;
  const content = JSON.stringify([method, path, body]);
  if (pendingChange?.content !== content) {
    pendingChange = { content, key: crypto.randomUUID(), generation };
  }
  return pendingChange;
}

export async function sendRequest(method, path, body, timeoutMs = TIMEOUT_MS) {
  const request = fetchContent(method, path, body, timeoutMs);
  if (isChange(method, path)) runningChange = request;
  try {
    return await request;
  } finally {
    if (runningChange === request) runningChange = null;
  }
}

async function fetchContent(method, path, body, timeoutMs) {
  if (method !== "GET") await verifySession();
  const change = identifyChange(method, path, body);
  let response, text;
  try {
    response = await fetch(path, {
      method,
      headers: {
        "Content-Type": "application/json",
        "X-Requested-With": "dashboard",
        ...(change && { "Idempotency-Key": change.key, "Rokstad-Generation": change.generation }),
      },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    });
    text = await response.text();
  } catch {
    throw new ConnectionError("This node does not answer");
  }
  generation = response.headers.get("Rokstad-Generation") ?? generation;
  if (response.ok && change === pendingChange) pendingChange = null;
  if (response.status === 401) dispatchEvent(new Event("unauthorized"));
  const isJson = response.headers.get("Content-Type")?.includes("json");
  const content = isJson && text ? JSON.parse(text) : text;
  if (response.ok) return content;
  const error = new Error(content?.detail ?? `HTTP status ${response.status}`);
  throw Object.assign(error, { field: content?.field, status: response.status });
}

export function formatUrl(name, parameters = {}) {
  return `/api/v1/${name}${encodeParameters(parameters)}`;
}

// Returns the URL of a resource as CSV for a spreadsheet, with times in the displayed zone.
export function formatCsvUrl(name, parameters) {
  const csvParameters = { format: "csv", dialect: CSV_DIALECT, timezone: getTimeZone() };
  return formatUrl(name, { ...parameters, ...csvParameters });
}

export function getResource(name, parameters = {}) {
  return sendRequest("GET", formatUrl(name, parameters));
}

export function postResource(name, body) {
  return sendRequest("POST", formatUrl(name), body);
}

export function requestRefresh() {
  dispatchEvent(new Event("refresh"));
}

export const session = JSON.parse(document.body.dataset.session);
export const isOperator = ["operator", "admin"].includes(session.role);
export const isRecorder = ["recorder", "admin"].includes(session.role);
