// The API tokens and their log, for administrators.

import { formatUrl, getResource, postResource, requestRefresh, sendRequest } from "../api.js";
import {
  createField,
  createSelectField,
  createTextField,
  openDialog,
  openNotice,
} from "../dialog.js";
import {
  createBadge,
  createButton,
  createElement,
  createErrorMessage,
  createHeading,
  createPanel,
} from "../dom.js";
import { formatLabel } from "../format.js";
import { createTable, createTimeColumn } from "../table.js";
import { formatTime } from "../time.js";
import { createTimeField, readTime } from "../time-fields.js";
import { listDams } from "./fleet.js";

const ROLES = ["viewer", "recorder", "operator", "admin"].map((role) => [role, role]);

function formatDams({ dams }) {
  return dams?.join(", ") ?? "All dams";
}

function formatExpiry({ expires_at: expiryTime }) {
  return expiryTime ? formatTime(expiryTime) : "Never";
}

async function openTokenForm(dams) {
  const fields = [
    createTextField("Name", "name", null, { required: true }),
    createSelectField("Role", "role", ROLES),
    createTimeField("Expires", "expires_at"),
    createField(
      "Dams (all if none is selected)",
      createElement(
        "select",
        { name: "dams", multiple: true },
        dams.map((dam) => new Option(dam, dam)),
      ),
    ),
  ];
  await openDialog("New token", fields, "Create", async (form) => {
    const data = new FormData(form);
    const token = await postResource("tokens", {
      name: data.get("name"),
      role: data.get("role"),
      expires_at: readTime(form, "expires_at"),
      dams: data.has("dams") ? data.getAll("dams") : null,
    });
    requestRefresh();
    const secret = createTextField("Secret, shown only now", "secret", token.token, {
      readOnly: true,
    });
    openNotice(`Token ${token.name}`, secret);
  });
}

function confirmRevocation({ name }) {
  const text = createElement("p", {}, "Its streams and dashboard sessions end at once.");
  return openDialog(`Revoke ${name}`, text, "Revoke", async () => {
    await sendRequest("DELETE", formatUrl(`tokens/${encodeURIComponent(name)}`));
    requestRefresh();
  });
}

function confirmReinstatement({ name }) {
  const text =
    "A restore or a recovery suspended it. Reinstate it only if it had not been revoked.";
  return openDialog(`Reinstate ${name}`, createElement("p", {}, text), "Reinstate", async () => {
    await sendRequest("POST", formatUrl(`tokens/${encodeURIComponent(name)}/reinstatement`));
    requestRefresh();
  });
}

function createSuspension(token) {
  const button = createButton("Reinstate", () => confirmReinstatement(token));
  return createElement("span", {}, createBadge("Suspended"), " ", button);
}

const TOKEN_COLUMNS = [
  { title: "Name", key: (token) => token.name },
  { title: "Role", key: (token) => token.role },
  { title: "Dams", key: formatDams },
  {
    title: "Expires",
    render: (token) => token.is_expired ? createBadge("Expired") : formatExpiry(token),
  },
  { title: "", render: (token) => token.is_suspended ? createSuspension(token) : "" },
  { title: "", render: (token) => createButton("Revoke", () => confirmRevocation(token)) },
];

const EVENT_COLUMNS = [
  createTimeColumn("Time", (event) => event.time),
  { title: "Event", key: (event) => formatLabel(event.type) },
  { title: "Token", key: ({ token }) => `${token.name} (${token.role})` },
  { title: "Dams", key: ({ token }) => formatDams(token) },
  { title: "Expires", key: ({ token }) => formatExpiry(token) },
  { title: "By", key: (event) => event.user },
];

export function createTokensView() {
  const table = createTable("tokens", TOKEN_COLUMNS, (token) => token.name);
  const log = createTable("log", EVENT_COLUMNS, (event) => event.index);
  const warning = createErrorMessage();
  let dams = [];

  async function refresh({ cluster }) {
    const [listing, { events }] = await Promise.all(
      ["tokens", "tokens/events"].map((name) => getResource(name)),
    );
    dams = listDams(cluster);
    button.disabled = false;
    table.setRows(listing.tokens);
    log.setRows(events.map((event, index) => ({ ...event, index })));
    warning.textContent = listing.incomplete_revocations.map((each) =>
      `The revocation of ${each.name} has not reached ${each.unconfirmed_nodes.join(", ")}.`
    ).join(" ");
  }

  const button = createButton("New token", () => openTokenForm(dams), { disabled: true });
  const heading = createHeading("Tokens", warning, button);
  const panels = [
    createPanel("Issued tokens", null, table.element),
    createPanel("Log", null, log.element),
  ];
  return { elements: [heading, ...panels], refresh };
}
