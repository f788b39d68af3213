// Inlined in the page. If a file of the page fails to load, it says so and loads the page again.

const LOAD_TIMEOUT_MS = 60000;
const RETRY_INTERVAL_MS = 3000;

let hasFailed = false;

function showLoadFailure() {
  const banner = document.getElementById("banner");
  if (banner === null || !banner.hidden) return;
  const anchors = JSON.parse(document.body.dataset.nodes).slice(0, 3).map(({ name, url }) =>
    Object.assign(document.createElement("a"), {
      href: `${url}/${location.hash}`,
      textContent: ` Open ${name}`,
    })
  );
  banner.replaceChildren("The dashboard could not be loaded. Retrying.", ...anchors);
  banner.hidden = false;
  document.body.className = "outdated";
  document.title = "Not loaded · Rokstad";
}

async function retryLoading() {
  if (hasFailed) return;
  hasFailed = true;
  // Reloading from a dead node would end on the browser's error page.
  for (let response = null; !(response?.status < 500);) {
    showLoadFailure();
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    const signal = AbortSignal.timeout(RETRY_INTERVAL_MS);
    response = await fetch("/", { signal }).catch(() => null);
  }
  location.reload();
}

const loadTimer = setTimeout(retryLoading, LOAD_TIMEOUT_MS);
addEventListener("DOMContentLoaded", () => clearTimeout(loadTimer));
addEventListener("error", ({ target }) => {
  if (target instanceof Element && target.matches("[data-required]")) retryLoading();
}, { capture: true });
