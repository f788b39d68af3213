// A sortable table that renders one page of its rows.

import { createButton, createCaption, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { patchChildren } from "./patch.js";
import { getParameter, setParameters } from "./route.js";
import { formatTime } from "./time.js";

export const collator = new Intl.Collator("en", { numeric: true });

// An unknown key comes last in either order.
function compareKeys(first, second, isDescending) {
  if (first == null || second == null) return Number(first == null) - Number(second == null);
  if (isDescending) return compareKeys(second, first, false);
  return typeof first === "string" ? collator.compare(first, second) : first - second;
}

export function createTimeColumn(title, getTimestamp) {
  const key = (row) => getTimestamp(row) && Date.parse(getTimestamp(row));
  return { title, key, render: (row) => formatTime(getTimestamp(row)) };
}

// A column has a `title`, a `render` function, and optionally a sort `key` and a CSS `style`.
// `getId` identifies a row across updates. The URL holds the order and the page under `name`.
export function createTable(name, columns, getId, { pageSize = 25, emptyText = "None" } = {}) {
  const element = createElement("div.table");
  const sortParameter = `${name}-sort`;
  const pageParameter = `${name}-page`;
  let rows = [];

  // The parameter is a column's title, after "-" if the order is descending.
  function getOrder() {
    const value = getParameter(sortParameter) ?? "";
    const column = columns.find(({ title, key }) => key && title === value.replace(/^-/, ""));
    return { column, isDescending: value.startsWith("-") };
  }

  function sortRows(column) {
    const order = getOrder();
    const isDescending = column === order.column ? !order.isDescending : column.style === "number";
    setParameters({ [sortParameter]: (isDescending ? "-" : "") + column.title });
    openPage(1);
  }

  function openPage(pageNumber) {
    setParameters({ [pageParameter]: pageNumber > 1 ? pageNumber : null });
    renderPage();
  }

  function createHeader(column) {
    const order = getOrder();
    const direction = order.isDescending ? "descending" : "ascending";
    const content = column.key ? createButton(column.title, () => sortRows(column)) : column.title;
    const ariaSort = column === order.column ? direction : null;
    return createElement(`th.${column.style ?? ""}`, { ariaSort }, content);
  }

  function createRow(row) {
    const cells = columns.map(({ title, style = "", key, render = key }) => {
      const cell = createElement(`td.${style}`, {}, render(row));
      cell.dataset.title = title;
      return cell;
    });
    return createElement("tr", { key: getId(row) }, cells);
  }

  function createPager(pageNumber, start, end) {
    return createElement("div.toolbar", {}, [
      createCaption(`${formatCount(start + 1)}–${formatCount(end)} of ${formatCount(rows.length)}`),
      createButton("Previous", () => openPage(pageNumber - 1), { disabled: start === 0 }),
      createButton("Next", () => openPage(pageNumber + 1), { disabled: end === rows.length }),
    ]);
  }

  function renderPage() {
    const { column, isDescending } = getOrder();
    if (column) {
      rows.sort((a, b) => compareKeys(column.key(a), column.key(b), isDescending));
    }
    const requestedPage = Math.max(parseInt(getParameter(pageParameter)) || 1, 1);
    const pageNumber = Math.min(requestedPage, Math.ceil(rows.length / pageSize));
    const start = (pageNumber - 1) * pageSize;
    const end = Math.min(start + pageSize, rows.length);
    const head = createElement("thead", {}, createElement("tr", {}, columns.map(createHeader)));
    const body = createElement("tbody", {}, rows.slice(start, end).map(createRow));
    const pager = rows.length > pageSize && createPager(pageNumber, start, end);
    patchChildren(element, createElement("table", {}, head, body), pager);
  }

  function setRows(newRows, text = emptyText) {
    rows = [...newRows];
    if (rows.length > 0) renderPage();
    else patchChildren(element, createElement("p.empty.muted", {}, text));
  }

  return { element, setRows };
}
