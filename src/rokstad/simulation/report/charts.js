const data = JSON.parse(document.getElementById("chart-data").textContent);

function drawChart(elementId, traces, layout) {
  Plotly.newPlot(
    elementId,
    traces,
    {
      margin: { t: 10, r: 10, b: 45, l: 60 },
      font: { family: "system-ui, sans-serif" },
      ...layout,
    },
    { responsive: true, displaylogo: false },
  );
}

function drawTimeline(elementId, field, limit, yaxis) {
  const traces = data.links.map((link) => ({ name: link.name, x: data.minutes, y: link[field] }));
  const line = { color: "#b3261e", dash: "dash", width: 1 };
  drawChart(elementId, traces, {
    showlegend: true,
    xaxis: { title: { text: "Minutes from the first reading" } },
    yaxis: { rangemode: "tozero", ...yaxis },
    shapes: [{ type: "line", xref: "paper", x0: 0, x1: 1, y0: limit, y1: limit, line }],
  });
}

drawTimeline("budget-chart", "budgetUsed", 1, {
  title: { text: "Budget used" },
  tickformat: ".0%",
  range: [0, 1.05],
});
drawTimeline("age-chart", "maxAges", data.maxAge, { title: { text: "Greatest age (s)" } });
drawChart(
  "purpose-chart",
  [
    {
      type: "bar",
      orientation: "h",
      y: data.purposes.map(([name]) => name),
      x: data.purposes.map(([, bits]) => bits),
      texttemplate: "%{x:.3f}",
    },
  ],
  {
    xaxis: { title: { text: "On-air bits per reading" } },
    yaxis: { automargin: true, ticksuffix: " " },
  },
);
