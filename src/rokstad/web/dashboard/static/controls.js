// Controls of a view. Each keeps its value in the URL parameter `name`.

import { createElement } from "./dom.js";
import { getParameter, setParameters } from "./route.js";

// `options` is an array of [value, label] pairs, of which the first is the default.
export function createSelect(name, ariaLabel, options, handleChange) {
  const onchange = () => {
    setParameters({ [name]: element.value });
    handleChange();
  };
  const element = createElement("select", { name, ariaLabel, onchange });
  addOptions(element, options);
  return element;
}

export function addOptions(select, options) {
  const selected = getParameter(select.name);
  select.append(
    ...options.map(([value, label]) => new Option(label, value, false, value === selected)),
  );
}

export function createCheckbox(name, label, handleChange) {
  const isChecked = () => getParameter(name) !== null;
  const onchange = ({ target }) => {
    setParameters({ [name]: target.checked ? "on" : null });
    handleChange();
  };
  const input = createElement("input", { type: "checkbox", checked: isChecked(), onchange });
  return { element: createElement("label", {}, input, ` ${label}`), isChecked };
}

// A search box. `isMatch` tells whether every entered word occurs in one of its arguments.
export function createFilter(name, ariaLabel, handleChange) {
  const oninput = () => {
    setParameters({ [name]: element.value });
    handleChange();
  };
  const properties = { type: "search", placeholder: "Filter", value: getParameter(name) };
  const element = createElement("input", { ...properties, ariaLabel, oninput });

  function isMatch(...fields) {
    const text = fields.join("\n").toLowerCase();
    return element.value.toLowerCase().split(/\s+/).every((word) => text.includes(word));
  }

  return { element, isMatch };
}
