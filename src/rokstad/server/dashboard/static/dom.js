// Element constructors. Strings always become text nodes, never markup.

// `selector` is a tag name with optional classes, such as "span.badge.critical".
export function createElement(selector, properties = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = Object.assign(document.createElement(tag), properties);
  element.classList.add(...classes.filter(Boolean));
  element.append(...children.flat(2).filter((child) => child != null && child !== false));
  return element;
}

export function formatRoute(view, id) {
  return `#${view}/${encodeURIComponent(id)}`;
}

export function createAnchor(view, id) {
  return createElement("a", { href: formatRoute(view, id) }, id);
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
  return createElement("button", { type: "button", onclick, ...properties }, text);
}

// `options` is an array of [value, label] pairs.
export function createSelect(ariaLabel, options, onchange) {
  const elements = options.map(([value, label]) => new Option(label, value));
  return createElement("select", { ariaLabel, onchange }, elements);
}

// A search box. `isMatch` tells whether any of its arguments contains the entered text.
export function createFilter(ariaLabel, oninput) {
  const element = createElement("input", {
    type: "search",
    placeholder: "Filter",
    ariaLabel,
    oninput,
  });
  const isMatch = (...texts) =>
    texts.join("\n").toLowerCase().includes(element.value.toLowerCase());
  return { element, isMatch };
}

export function createHeading(title, caption) {
  return createElement("div", {}, createElement("h1", {}, title), caption);
}

export function createPanel(title, controls, ...content) {
  const toolbar = createElement("div.toolbar", {}, createElement("h2", {}, title), controls);
  return createElement("section.panel", { ariaLabel: title }, toolbar, ...content);
}

export function createTile(label, value, caption) {
  const figure = createElement("strong", {}, value);
  return createElement("div.tile", {}, createCaption(label), figure, createCaption(caption));
}

// Shows a modal form. It closes once `submit` resolves, and shows the error if it rejects.
export function openDialog(title, content, submitLabel, submit) {
  const message = createElement("p.error", { role: "alert" });
  const submitButton = createElement("button.primary", {}, submitLabel);
  const onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      await submit(event.target);
      dialog.close();
    } catch (error) {
      message.textContent = error.message;
      submitButton.disabled = false;
    }
  };
  const cancelButton = createButton("Cancel", () => dialog.close());
  const buttons = createElement("div.toolbar", {}, cancelButton, submitButton);
  const heading = createElement("h2", {}, title);
  const form = createElement("form", { onsubmit }, heading, content, message, buttons);
  const dialog = createElement("dialog", { onclose: () => dialog.remove() }, form);
  document.body.append(dialog);
  dialog.showModal();
}
