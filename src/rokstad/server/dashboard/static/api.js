// Requests to the node that served the page. The session cookie authenticates them.

const TIMEOUT_MS = 15000;

export class ConnectionError extends Error {}

export async function sendRequest(method, path, body) {
  let response, text;
  try {
    response = await fetch(path, {
      method,
      headers: { "Content-Type": "application/json", "X-Requested-With": "dashboard" },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    text = await response.text();
  } catch {
    throw new ConnectionError("This node does not answer");
  }
  if (response.status === 401) location.assign(`/sign-in${location.hash}`);
  const isJson = response.headers.get("Content-Type")?.includes("json");
  const content = isJson && text ? JSON.parse(text) : null;
  if (!response.ok) throw new Error(content?.detail ?? `HTTP status ${response.status}`);
  return content;
}

// An array in `parameters` becomes a repeated query parameter.
export function formatUrl(name, parameters = {}) {
  const pairs = Object.entries(parameters).flatMap(([key, values]) =>
    [values].flat().map((value) => [key, value])
  );
  return `/api/v1/${name}?${new URLSearchParams(pairs)}`;
}

export function getResource(name, parameters) {
  return sendRequest("GET", formatUrl(name, parameters));
}

export function requestRefresh() {
  dispatchEvent(new Event("refresh"));
}

export const session = await getResource("session");
export const isOperator = session.role !== "viewer";
