// A search box with a list of matches.

import { getResource } from "./api.js";
import { createButton, createCaption, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { patchChildren } from "./patch.js";
import { formatRoute } from "./route.js";

const DEBOUNCE_MS = 150;
const INITIAL_LIMIT = 20;
// The largest `limit` that /search accepts.
const MAX_LIMIT = 1000;

// Choosing a match opens its view. With `selectSensor`, only sensors match, and choosing one calls
// that function with its id.
export function createSearch(ariaLabel, placeholder, selectSensor = null) {
  const properties = { type: "search", maxLength: 200, autocomplete: "off" };
  const input = createElement("input", { ...properties, ariaLabel, placeholder });
  const results = createElement("div.search-results", { hidden: true });
  const element = createElement("div.search", {}, input, results);
  let timer;

  function renderMatch({ type, id, detail }) {
    const href = formatRoute(type, id);
    const onclick = (event) => {
      input.value = "";
      results.hidden = true;
      if (selectSensor === null) return;
      event.preventDefault();
      selectSensor(id);
    };
    return createElement("a", { key: href, href, onclick }, id, createCaption(detail));
  }

  function renderMatches({ matches, match_count: matchCount }) {
    if (matchCount === 0) return createCaption("No match");
    const label = matchCount > MAX_LIMIT ? `Show ${formatCount(MAX_LIMIT)}` : "Show all";
    const summary = matchCount > matches.length && createCaption(
      `${formatCount(matches.length)} of ${formatCount(matchCount)} matches`,
      matches.length < MAX_LIMIT
        ? createButton(label, () => showMatches(MAX_LIMIT).then(() => input.focus()))
        : ". Add a word to narrow the search.",
    );
    return [summary, matches.map(renderMatch)];
  }

  async function showMatches(limit = INITIAL_LIMIT) {
    const text = input.value.trim();
    const parameters = { text, limit, sensors_only: selectSensor !== null };
    const content = text && await getResource("search", parameters)
      .then(renderMatches, (error) => createCaption(error.message));
    if (text !== input.value.trim()) return;
    patchChildren(results, content);
    results.hidden = !text;
  }

  input.oninput = () => {
    clearTimeout(timer);
    timer = setTimeout(showMatches, DEBOUNCE_MS);
  };
  input.onkeydown = async ({ key }) => {
    if (key !== "Enter") return;
    clearTimeout(timer);
    await showMatches();
    results.querySelector("a")?.click();
  };
  return element;
}

addEventListener("click", (event) => {
  for (const results of document.querySelectorAll(".search-results")) {
    if (!event.composedPath().includes(results.parentElement)) {
      results.toggleAttribute("hidden", true);
    }
  }
});
