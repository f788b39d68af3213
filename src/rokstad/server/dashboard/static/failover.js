// Moves the page and its session to another node when this one is dead or cut off.

import { getResource, session } from "./api.js";
import { createElement } from "./dom.js";

const PROBE_TIMEOUT_MS = 3000;
const TICKET_RENEWAL_MS = 60000;
const MIN_FAILURE_MS = 4000;

let { ticket } = session;
let ticketTime = Date.now();
let failureTime = null;

async function probeNode(url) {
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  const response = await fetch(`${url}/readyz`, { signal, cache: "no-store" });
  if (!response.ok) throw new Error(`${url} is not ready`);
  return url;
}

export async function renewTicket() {
  if (Date.now() - ticketTime < TICKET_RENEWAL_MS) return;
  ({ ticket } = await getResource("session"));
  ticketTime = Date.now();
}

// Opens the current view on the first of `urls` that is ready, once this node has stayed unready.
export async function switchNodeIfUnready(isSuspected, urls) {
  if (!isSuspected || (await probeNode(location.origin).catch(() => null))) {
    failureTime = null;
    return;
  }
  failureTime ??= Date.now();
  if (Date.now() - failureTime < MIN_FAILURE_MS) return;
  const url = await Promise.any(urls.map(probeNode)).catch(() => null);
  // Leaving would discard what the user has typed into a dialog.
  if (url === null || failureTime === null || document.querySelector("dialog")) return;
  const fields = Object.entries({ ticket, route: location.hash.slice(1) }).map(([name, value]) =>
    createElement("input", { type: "hidden", name, value })
  );
  const form = createElement("form", { method: "post", action: `${url}/sign-in` }, fields);
  document.body.append(form);
  form.submit();
}
