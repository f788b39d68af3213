// Element constructors. Strings always become text nodes, never markup.

import { formatRoute } from "./route.js";

// `selector` is a tag name with optional classes, such as "span.badge.critical".
export function createElement(selector, properties = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = Object.assign(document.createElement(tag), properties);
  element.classList.add(...classes.filter(Boolean));
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function createAnchor(view, id) {
  return createElement("a", { key: id, href: formatRoute(view, id) }, id);
}

export function createAnchors(view, ids) {
  const anchors = ids.map((id, index) => [index > 0 && ", ", createAnchor(view, id)]);
  return createElement("span", {}, anchors);
}

export function createBadge(text, severity = "") {
  return createElement(`span.badge.${severity}`, {}, text);
}

export function createCaption(...content) {
  return createElement("div.muted", {}, ...content);
}

export function createButton(text, onclick, properties = {}) {
  return createElement("button", { key: text, type: "button", onclick, ...properties }, text);
}

export function createHeading(title, caption = null, button = null) {
  const text = createElement("div", {}, createElement("h1", {}, title), caption);
  return createElement("div.heading", {}, text, button);
}

export function createPanel(title, controls, ...content) {
  const toolbar = createElement("div.toolbar", {}, createElement("h2", {}, title), controls);
  return createElement("section.panel", { ariaLabel: title }, toolbar, ...content);
}

export function createTile(label, value, caption = null) {
  const figure = createElement("strong", {}, value);
  return createElement("div.tile", {}, createCaption(label), figure, createCaption(caption));
}

export function createErrorMessage() {
  return createElement("p.error", { role: "alert" });
}
