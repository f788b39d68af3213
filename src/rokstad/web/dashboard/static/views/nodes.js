import { createAnchors, createBadge, createCaption, createHeading, createPanel } from "../dom.js";
import { formatCount, formatLabel, UNKNOWN } from "../format.js";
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

export function createNodesView() {
  const caption = createCaption();
  const table = createTable("nodes", COLUMNS, (node) => node.name, { pageSize: 50 });
  return {
    elements: [createHeading("Nodes", caption), createPanel("Collector nodes", [], table.element)],
    refresh({ cluster }) {
      caption.textContent = cluster.is_healthy
        ? "Every link has an owner and a majority of replicas."
        : "Some links lack an owner or a majority of replicas.";
      table.setRows(cluster.nodes);
    },
  };
}
