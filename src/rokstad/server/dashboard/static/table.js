// A sortable table that renders one page of its rows.

import { createButton, createCaption, createElement } from "./dom.js";
import { formatCount } from "./format.js";

const collator = new Intl.Collator("en", { numeric: true });

function compareKeys(first, second) {
  if (first == null || second == null) return (first == null) - (second == null);
  return typeof first === "string" ? collator.compare(first, second) : first - second;
}

// A column has a `title`, a `render` function, and optionally a sort `key` and a CSS `style`.
export function createTable(columns, { pageSize = 25, emptyText = "None" } = {}) {
  const element = createElement("div.table");
  let rows = [];
  let pageIndex = 0;
  let sortColumn = null;
  let direction = 1;

  function sortBy(column) {
    const initialDirection = column.style === "number" ? -1 : 1;
    direction = column === sortColumn ? -direction : initialDirection;
    sortColumn = column;
    showPage(0);
  }

  function createHeader(column) {
    const order = direction > 0 ? "ascending" : "descending";
    const content = column.key ? createButton(column.title, () => sortBy(column)) : column.title;
    const ariaSort = column === sortColumn ? order : null;
    return createElement(`th.${column.style ?? ""}`, { ariaSort }, content);
  }

  function createRow(row) {
    const cells = columns.map(({ style = "", key, render = key }) =>
      createElement(`td.${style}`, {}, render(row))
    );
    return createElement("tr", {}, cells);
  }

  function createPager(start, end) {
    return createElement("div.toolbar", {}, [
      createCaption(`${formatCount(start + 1)}–${formatCount(end)} of ${formatCount(rows.length)}`),
      createButton("Previous", () => showPage(pageIndex - 1), { disabled: start === 0 }),
      createButton("Next", () => showPage(pageIndex + 1), { disabled: end === rows.length }),
    ]);
  }

  function getPageRows() {
    return rows.slice(pageIndex * pageSize, (pageIndex + 1) * pageSize);
  }

  function showPage(index) {
    if (sortColumn) {
      rows.sort((a, b) => direction * compareKeys(sortColumn.key(a), sortColumn.key(b)));
    }
    pageIndex = Math.min(index, Math.ceil(rows.length / pageSize) - 1);
    const start = pageIndex * pageSize;
    const head = createElement("thead", {}, createElement("tr", {}, columns.map(createHeader)));
    const body = createElement("tbody", {}, getPageRows().map(createRow));
    element.replaceChildren(createElement("table", {}, head, body));
    if (rows.length > pageSize) element.append(createPager(start, start + body.children.length));
  }

  function setRows(newRows, text = emptyText) {
    rows = [...newRows];
    if (rows.length > 0) showPage(pageIndex);
    else element.replaceChildren(createElement("p.empty.muted", {}, text));
  }

  return { element, setRows };
}
