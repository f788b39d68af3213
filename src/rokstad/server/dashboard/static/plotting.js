// Plotly, loaded on first use, and the layout that all plots share.

let loading;

export const AXIS = {
  gridcolor: "#e8ecef",
  zeroline: false,
  automargin: true,
  ticklabelstandoff: 4,
};

export function getSeverityColor(severity) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${severity}`);
}

// Plotly interprets a subset of HTML in all labels.
export function escapeLabel(text) {
  return text.replaceAll("&", "&amp;").replaceAll("<", "&lt;").replaceAll(">", "&gt;");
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
    legend: { orientation: "h", x: 0, y: 1.01, yanchor: "bottom" },
  };
  await Plotly.react(element, traces, { ...defaults, ...layout }, {
    responsive: true,
    displaylogo: false,
    showTips: false,
    doubleClick: "autosize",
    modeBarButtons: [["zoom2d", "pan2d", "zoomIn2d", "zoomOut2d", "autoScale2d", "toImage"]],
  });
  if (isNew) Object.entries(handlers).forEach(([name, listener]) => element.on?.(name, listener));
}
