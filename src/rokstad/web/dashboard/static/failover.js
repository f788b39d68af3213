// Finds another node for the page when this one is dead or cut off.

import { PROBE_TIMEOUT_MS } from "./host-probes.js";

const MIN_FAILURE_MS = 4000;

let failureTime = null;

async function probeNode(url) {
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  const response = await fetch(`${url}/readyz`, { signal, cache: "no-store" });
  if (!response.ok) throw new Error(`${url} is not ready`);
  return url;
}

// Returns the first of `urls` that is ready once this node has stayed unready, and otherwise null.
export async function findFailoverUrl(isSuspected, urls) {
  if (!isSuspected || (await probeNode(location.origin).catch(() => null))) {
    failureTime = null;
    return null;
  }
  failureTime ??= Date.now();
  if (Date.now() - failureTime < MIN_FAILURE_MS) return null;
  const url = await Promise.any(urls.map(probeNode)).catch(() => null);
  return failureTime === null ? null : url;
}
