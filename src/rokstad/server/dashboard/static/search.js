// The search box in the header.

import { getResource } from "./api.js";
import { createCaption, createElement, formatRoute } from "./dom.js";

const DEBOUNCE_MS = 150;

export function attachSearch(input, results) {
  let timer;

  async function showMatches() {
    const text = input.value.trim();
    if (!text) return hideMatches();
    const elements = await getResource("search", { text }).then(
      ({ matches }) =>
        matches.map(({ type, id, detail }) =>
          createElement("a", { href: formatRoute(type, id) }, id, createCaption(detail))
        ),
      (error) => [createCaption(error.message)],
    );
    if (text !== input.value.trim()) return;
    results.replaceChildren(...(elements.length ? elements : [createCaption("No match")]));
    results.hidden = false;
  }

  function hideMatches() {
    results.hidden = true;
    results.replaceChildren();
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
  results.onclick = () => {
    input.value = "";
  };
  addEventListener("click", ({ target }) => target !== input && hideMatches());
}
