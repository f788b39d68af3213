// Plotly, loaded on first use, and the layout that all plots share.

import { getParameter, setParameters } from "./route.js";

// Red and amber are reserved for limits.
export const SERIES_COLORS = [
  "#24597f",
  "#2f9e9b",
  "#7d9440",
  "#a8744f",
  "#b05fa0",
  "#5b9be0",
  "#6d7884",
  "#1c2733",
];
export const VALUE_COLOR_SCALE = [[0, "#dcebc8"], [0.5, "#3f9fb5"], [1, "#14285e"]];

let loading;

export const AXIS = {
  gridcolor: "#e8ecef",
  zeroline: false,
  automargin: true,
  ticklabelstandoff: 4,
};

export function getSeriesColor(index) {
  return SERIES_COLORS[index % SERIES_COLORS.length];
}

export function getSeverityColor(severity) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${severity}`);
}

// Plotly interprets a subset of HTML in all labels.
export function escapeLabel(text) {
  return text.replaceAll("&", "&amp;").replaceAll("<", "&lt;").replaceAll(">", "&gt;");
}

export function createValueAxis(title) {
  return { ...AXIS, title: { text: escapeLabel(title), standoff: 8 } };
}

// Returns a layout with a y axis per `getTitle(sensor)`, and a function that gives a sensor's axis.
// The axes after the first are numbered from `secondNumber`.
export function createUnitAxes(sensors, getTitle, secondNumber = 2) {
  const titles = [...new Set(sensors.map(getTitle))];
  const getSuffix = (index) => (index === 0 ? "" : index + secondNumber - 1);
  const axes = titles.map((title, index) => {
    const position = { overlaying: "y", side: index % 2 ? "right" : "left", anchor: "free" };
    const overlay = { ...position, autoshift: true, showgrid: false, tickmode: "auto" };
    return [`yaxis${getSuffix(index)}`, { ...createValueAxis(title), ...(index > 0 && overlay) }];
  });
  const getAxisId = (sensor) => `y${getSuffix(titles.indexOf(getTitle(sensor)))}`;
  return { layout: Object.fromEntries(axes), getAxisId };
}

// Stores in the URL the ranges of those axes of `names` that a relayout event changed.
export function saveAxisRanges(plot, change, names) {
  const changed = names.filter((name) =>
    Object.keys(change).some((key) => key.startsWith(`${name}.`))
  );
  for (const name of changed) {
    const { autorange, range } = plot.layout[name];
    setParameters({
      [name]: autorange ? null : range.map((bound) => +bound.toPrecision(10)).join("_"),
    });
  }
}

// Returns `layout` with the ranges that the URL holds for the axes of `names`.
export function readAxisRanges(layout, names) {
  const axes = names.map((name) => {
    const range = (getParameter(name) ?? "").split("_").map(parseFloat);
    const isFixed = range.length === 2 && range.every(Number.isFinite);
    return [name, { ...layout[name], autorange: !isFixed, ...(isFixed && { range }) }];
  });
  return { ...layout, ...Object.fromEntries(axes) };
}

export function purgePlots() {
  for (const plot of document.querySelectorAll(".plot")) globalThis.Plotly?.purge(plot);
}

function loadPlotly() {
  loading ??= new Promise((resolve, reject) => {
    const script = Object.assign(document.createElement("script"), {
      src: "/dashboard/plotly.min.js",
      onload: resolve,
      onerror: () => {
        loading = null;
        reject(new Error("The plotting library could not be loaded"));
      },
    });
    document.head.append(script);
  });
  return loading;
}

// `handlers` maps Plotly event names to listeners, which are attached by the first call.
export async function drawPlot(element, traces, layout, handlers) {
  await loadPlotly();
  if (!element.isConnected) return;
  const isNew = element.data === undefined;
  const defaults = {
    font: { family: getComputedStyle(document.body).fontFamily, size: 12, color: "#3c4956" },
    margin: { l: 60, r: 20, t: 36, b: 40 },
    showlegend: true,
    legend: { orientation: "h", x: 0, y: 1.01, yanchor: "bottom", uirevision: 1 },
    modebar: { uirevision: 1 },
    hoverlabel: { namelength: -1 },
  };
  await globalThis.Plotly.react(element, traces, { ...defaults, ...layout }, {
    responsive: true,
    displaylogo: false,
    showTips: false,
    doubleClick: "autosize",
    modeBarButtons: [["zoom2d", "pan2d", "zoomIn2d", "zoomOut2d", "autoScale2d", "toImage"]],
  });
  if (isNew) Object.entries(handlers).forEach(([name, listener]) => element.on?.(name, listener));
}
