// In-place updates of elements, which preserve keyboard focus and text selection.
//
// Only attributes, text and `onclick` are updated, so the content must have no form inputs.
// An element is reused only for one with the same `key` property. A focused button in a row with
// a key therefore never comes to act on another row.

import { createElement } from "./dom.js";

function patchNode(node, replacement) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== replacement.data) node.data = replacement.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!replacement.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of replacement.attributes) node.setAttribute(name, value);
  node.onclick = replacement.onclick;
  patchChildNodes(node, [...replacement.childNodes]);
}

function patchChildNodes(parent, replacements) {
  const unused = [...parent.childNodes];
  const nodes = replacements.map((replacement) => {
    const index = unused.findIndex(({ nodeName, key }) =>
      nodeName === replacement.nodeName && key === replacement.key
    );
    if (index < 0) return replacement;
    const [node] = unused.splice(index, 1);
    patchNode(node, replacement);
    return node;
  });
  for (const node of unused) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index]);
  });
}

// Like `parent.replaceChildren`, with the children that `createElement` accepts.
export function patchChildren(parent, ...children) {
  const focused = document.activeElement;
  patchChildNodes(parent, [...createElement("div", {}, ...children).childNodes]);
  // An element loses the focus when its row is moved.
  if (focused !== document.activeElement && focused instanceof HTMLElement) {
    focused.focus({ preventScroll: true });
  }
}
