import { createAnchors, createBadge, createCaption, createHeading, createPanel } from "../dom.js";
import { formatCount, formatDuration, formatLabel, formatPercent, UNKNOWN } from "../format.js";
import { createTable } from "../table.js";

function renderState(node) {
  if (!node.is_reachable) return createBadge("Unreachable", "critical");
  if (node.failing_components.length > 0) {
    return createBadge(
      `Failing: ${node.failing_components.map(formatLabel).join(", ")}`,
      "warning",
    );
  }
  const count = node.recovering_links.length;
  return count
    ? createBadge(`Recovering ${formatCount(count, "link")}`, "warning")
    : createBadge("Up");
}

const COLUMNS = [
  { title: "Node", key: (node) => node.name },
  { title: "State", key: (node) => +node.is_reachable, render: renderState },
  { title: "Address", key: (node) => node.url },
  { title: "Version", key: (node) => node.version ?? UNKNOWN },
  { title: "Zone", key: (node) => node.zone || UNKNOWN },
  { title: "Replicas", style: "number", key: (node) => node.replica_links.length },
  {
    title: "Owned links",
    style: "text",
    key: (node) => node.owned_links.length,
    render: (node) => createAnchors("link", node.owned_links),
  },
];

const EDGE_STYLES = { collecting: "warning", uploading: "warning", unreachable: "critical" };

function createFigureColumn(title, key, format) {
  const render = (edge) => (key(edge) === null ? UNKNOWN : format(key(edge)));
  return { title, style: "number", key, render };
}

const EDGE_COLUMNS = [
  { title: "Edge collector", key: (edge) => edge.name },
  {
    title: "State",
    key: (edge) => edge.state,
    render: (edge) => createBadge(formatLabel(edge.state), EDGE_STYLES[edge.state]),
  },
  createFigureColumn(
    "Spool",
    (edge) => edge.spool_readings,
    (count) => formatCount(count, "reading"),
  ),
  createFigureColumn("Spool used", (edge) => edge.used_share, formatPercent),
  createFigureColumn("Time to catch up", (edge) => edge.catch_up_seconds, formatDuration),
  { title: "Links", style: "text", render: (edge) => createAnchors("link", edge.links) },
];

export function createNodesView() {
  const caption = createCaption();
  const table = createTable("nodes", COLUMNS, (node) => node.name, { pageSize: 50 });
  const edgeTable = createTable("edges", EDGE_COLUMNS, (edge) => edge.name);
  const edgePanel = createPanel("Edge collectors", [], edgeTable.element);
  edgePanel.hidden = true;
  return {
    elements: [
      createHeading("Nodes", caption),
      createPanel("Collector nodes", [], table.element),
      edgePanel,
    ],
    refresh({ cluster }) {
      caption.textContent = cluster.is_healthy
        ? "Every link has an owner and a majority of replicas."
        : "Some links lack an owner or a majority of replicas.";
      table.setRows(cluster.nodes);
      edgePanel.hidden = cluster.edges.length === 0;
      if (!edgePanel.hidden) edgeTable.setRows(cluster.edges);
    },
  };
}
