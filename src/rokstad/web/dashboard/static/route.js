// The URL fragment, `#VIEW/ID?PARAMETERS`. It holds the whole state of a view.

import { getTimeZone } from "./time.js";

// An array in `parameters` becomes a repeated parameter. Null and "" are omitted.
export function encodeParameters(parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, values]) =>
    [values].flat().filter((value) => value != null && value !== "").map((value) => [name, value])
  );
  return pairs.length > 0 ? `?${new URLSearchParams(pairs)}` : "";
}

export function formatRoute(view, id = null, parameters = {}) {
  const path = id === null ? view : `${view}/${encodeURIComponent(id)}`;
  return `#${path}${encodeParameters({ zone: getTimeZone(), ...parameters })}`;
}

function splitFragment() {
  const [path, ...query] = location.hash.slice(1).split("?");
  return { path, query: new URLSearchParams(query.join("?")) };
}

// Returns the view's name and id, which are empty if the fragment is malformed.
export function parseRoute() {
  const [name, id = ""] = splitFragment().path.split("/");
  try {
    return [name, decodeURIComponent(id)];
  } catch {
    return ["", ""];
  }
}

export function getParameter(name) {
  return splitFragment().query.get(name);
}

export function getParameterValues(name) {
  return splitFragment().query.getAll(name);
}

// Changes the current history entry, which does not reopen the view.
export function setParameters(changes) {
  const { path, query } = splitFragment();
  const parameters = Object.fromEntries(
    [...query.keys()].map((name) => [name, query.getAll(name)]),
  );
  history.replaceState(null, "", `#${path}${encodeParameters({ ...parameters, ...changes })}`);
}
