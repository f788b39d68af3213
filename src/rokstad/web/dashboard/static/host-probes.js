// Finds the hosts that answer. The sign-out page has this file inline, so it must import nothing.

export const PROBE_TIMEOUT_MS = 3000;

// Resolves to whether the node at `url` answers, even if it is cut off from the others.
export function isNodeRunning(url) {
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  return fetch(`${url}/healthz`, { signal, cache: "no-store", mode: "no-cors" })
    .then(() => true, () => false);
}

// Returns those of `urls` whose host is not that of `visitedUrl`.
export function listOtherHosts(urls, visitedUrl) {
  return urls.filter((url) => new URL(url).hostname !== new URL(visitedUrl).hostname);
}

// Resolves to the first of `urls` that answers, without waiting for the others, or else to null.
export function findRunningNode(urls) {
  const probes = urls.map(async (url) => await isNodeRunning(url) ? url : Promise.reject());
  return Promise.any(probes).catch(() => null);
}

// Posts the sign-out page's `form` to the next host. After the last one it opens a sign-in page.
export async function continueSignOut(form) {
  const { remaining_urls: remainingUrls, return_url: returnUrl } = form.elements;
  const urls = remainingUrls.value.split(" ").filter(Boolean);
  const nextUrl = await findRunningNode(urls);
  if (nextUrl === null) {
    if (await isNodeRunning(returnUrl.value)) return location.replace(`${returnUrl.value}/sign-in`);
    returnUrl.value = "";
  }
  remainingUrls.value = nextUrl === null ? "" : listOtherHosts(urls, nextUrl).join(" ");
  form.action = `${nextUrl ?? ""}/sign-out`;
  form.submit();
}
