// Shows the latest response of /v1/status.

import { createBadge, createElement, fillTable, getElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";

const NEARLY_FULL_SHARE = 0.9;
const SEVERITIES = { live: "good", serving: "good", done: "good", running: "accent", building: "accent", recovering: "warning", decommissioning: "warning", down: "bad", blocked: "bad" };

const createStateBadge = (state) => createBadge(SEVERITIES[state] ?? "", state);
const isServing = (replica) => replica.state === "serving";
const isRecovering = (replica) => replica.state === "recovering";
const listReplicas = (status) => status.shards.flatMap((shard) => shard.replicas);
const hasIndexLag = (shard) => shard.replicas.some(isServing);
const getDiskShare = (node) => (node.disk_capacity_bytes > 0 ? node.disk_bytes / node.disk_capacity_bytes : 0);
const formatDiskCapacity = (node) => (node.disk_capacity_bytes > 0 ? formatBytes(node.disk_capacity_bytes) : "unknown");
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export function showHealth(severity, text, warnings) {
  getElement("health").className = `badge ${severity}`;
  getElement("health").textContent = text;
  const list = getElement("warnings");
  // Replacing an unchanged alert would make a screen reader repeat it.
  if (list.textContent !== warnings.join("")) list.replaceChildren(...warnings.map((warning) => createElement("li", {}, warning)));
}

function assessHealth(status) {
  if (status.shards.some((shard) => !shard.leader)) return ["bad", "a shard has no leader"];
  if (!status.shards.every(hasIndexLag)) return ["bad", "a shard has no serving replica"];
  if (listReplicas(status).some((replica) => replica.index_lag_ms > status.lag_bound_ms)) return ["bad", "lag exceeds the bound"];
  if (status.nodes.some((node) => node.state === "down")) return ["warning", "a node is down"];
  if (!listReplicas(status).every(isServing)) return ["warning", "a replica is recovering"];
  if (status.nodes.some((node) => getDiskShare(node) >= NEARLY_FULL_SHARE)) return ["warning", "a disk is nearly full"];
  return status.warnings.length > 0 ? ["warning", "needs attention"] : ["good", "healthy"];
}

// Returns the value and detail of a total over shards, which are marked unless isKnown holds for all of them.
function qualifyTotal(shards, isKnown, value, detail) {
  const unknownCount = shards.filter((shard) => !isKnown(shard)).length;
  if (unknownCount === 0) return [value, detail];
  if (unknownCount === shards.length) return ["unknown", detail];
  return [value, createBadge("bad", `unknown in ${unknownCount} of ${shards.length} shards`)];
}

function showSummary(status) {
  const { shards } = status;
  const liveNodes = status.nodes.filter((node) => node.state !== "down");
  const hasRecordCount = (shard) => !status.missing_shards.includes(shard.id);
  const [fullestDisk] = status.nodes.toSorted((a, b) => getDiskShare(b) - getDiskShare(a) || b.disk_bytes - a.disk_bytes);
  const fullest = status.nodes.reduce((a, b) => (b.memory_bytes / b.memory_limit_bytes > a.memory_bytes / a.memory_limit_bytes ? b : a));
  const figures = [
    ["Records", ...qualifyTotal(shards, hasRecordCount, formatCount(status.record_count), `in ${shards.length} ${shards.length === 1 ? "shard" : "shards"}`)],
    ["Index lag", ...qualifyTotal(shards, hasIndexLag, formatDuration(status.max_index_lag_ms), `bound ${formatDuration(status.lag_bound_ms)}`)],
    ["Memory", formatBytes(fullest.memory_bytes), `of ${formatBytes(fullest.memory_limit_bytes)} on ${fullest.name}, the fullest`],
    ["Tombstones", formatCount(status.tombstone_count), "over all live nodes"],
    ["Search recall", status.search_recall?.toFixed(3) ?? "unknown", "in a sample of vector searches"],
    ["Disk", formatBytes(fullestDisk.disk_bytes), `of ${formatDiskCapacity(fullestDisk)} on ${fullestDisk.name}, the fullest`],
    ["Nodes", `${liveNodes.length} of ${status.nodes.length}`, "live"],
  ];
  getElement("summary").replaceChildren(...figures.map(([name, value, detail]) => createElement("div", { class: "card" },
    createElement("dt", { class: "muted" }, name), createElement("dd", { class: "value" }, value), createElement("dd", { class: "muted" }, detail))));
}

// Returns the nodes with a problem and then the others, each in natural order.
function listNodesByUrgency(status) {
  const impairedReplicas = listReplicas(status).filter((replica) => !isServing(replica) || replica.index_lag_ms > status.lag_bound_ms);
  const impairedNames = new Set(impairedReplicas.map((replica) => replica.node));
  const isFull = (usage, capacity) => capacity > 0 && usage >= capacity;
  const hasProblem = (node) => node.state !== "live" || impairedNames.has(node.name) ||
    isFull(node.disk_bytes, node.disk_capacity_bytes) || isFull(node.record_count, node.record_capacity);
  return status.nodes.toSorted((a, b) => hasProblem(b) - hasProblem(a) || compareNames(a.name, b.name));
}

// A node that is full, fenced or unconfirmed may never finish its recovery, and has a warning.
const hasNodeWarning = (warnings, name) => warnings.some((text) => text.startsWith(`node ${name} `) || text.includes(` on ${name} is fenced`));

function getRepairState({ shards, warnings }) {
  const recoveringShards = shards.filter((shard) => shard.replicas.some(isRecovering));
  if (recoveringShards.length === 0) return "waiting for a node";
  if (!recoveringShards.every((shard) => shard.leader)) return "waiting for a leader";
  const replicas = recoveringShards.flatMap((shard) => shard.replicas.filter(isRecovering));
  return replicas.some((replica) => hasNodeWarning(warnings, replica.node)) ? "needs attention" : "running";
}

// A purge cannot end without the metadata's majority, or without a leader and an index in each shard.
function getPurgeState({ shards, warnings }, purge) {
  const isBlocked = shards.some((shard) => !shard.leader || !hasIndexLag(shard)) ||
    warnings.some((text) => text.endsWith("purges wait for a majority"));
  return purge.state === "running" && isBlocked ? "blocked" : purge.state;
}

// Returns the state of a pending upgrade, and its next step.
function describeUpgrade({ outdated_nodes: outdated = [], down_nodes: down = [], postponing_nodes: postponing = [] }) {
  if (outdated.length > 0) return ["running", `upgrade ${outdated.join(", ")}`];
  if (down.length > 0) return ["blocked", `start, replace or decommission ${down.join(", ")}`];
  if (postponing.length > 0) return ["postponed", "run lagbound finalize-upgrade"];
  return ["running", "finalizing"];
}

function showJobs(status) {
  const rows = status.indexes.filter((index) => index.state === "building" || index.rebuilding)
    .map((index) => [`Index on ${index.field}`, createStateBadge("building"), `${Math.floor(100 * index.progress)}%`]);
  const replicas = listReplicas(status);
  if (!replicas.every(isServing)) {
    rows.unshift(["Repair", createStateBadge(getRepairState(status)),
      `${replicas.filter(isServing).length} of ${replicas.length} replicas serving, ${replicas.filter(isRecovering).length} recovering`]);
  }
  if (status.pending_upgrade) {
    const [state, nextStep] = describeUpgrade(status.pending_upgrade);
    rows.unshift([`Upgrade to ${status.pending_upgrade.release}`, createStateBadge(state), nextStep]);
  }
  fillTable(getElement("jobs"), ["Job", "State", "Progress"], rows, "None is running.");
}

const formatUsage = (node) => [
  `${formatCount(node.record_count)} of ${formatCount(node.record_capacity)}`,
  `${formatBytes(node.disk_bytes)} of ${formatDiskCapacity(node)}`,
  formatBytes(node.peak_memory_bytes),
];

function showPlacement(status) {
  const badgesByNode = new Map(status.nodes.map((node) => [node.name, []]));
  for (const shard of status.shards) {
    for (const replica of shard.replicas) {
      const isLeader = shard.leader === replica.node;
      const severity = replica.index_lag_ms > status.lag_bound_ms ? "bad" : SEVERITIES[replica.state];
      const text = `${isLeader ? "★ " : ""}shard ${shard.id} · ${isServing(replica) ? formatDuration(replica.index_lag_ms) : replica.state}`;
      badgesByNode.get(replica.node)?.push(createBadge(severity !== "good" ? severity : isLeader ? "accent" : "", text));
    }
  }
  fillTable(getElement("placement"), ["Node", "State", "Records", "Disk", "Peak memory", "Replicas"], listNodesByUrgency(status).map((node) => [
    node.zone ? `${node.name} (${node.zone})` : node.name,
    createStateBadge(node.state),
    ...(node.state === "down" ? ["–", "–", "–"] : formatUsage(node)),
    badgesByNode.get(node.name),
  ]));
}

function showSchema({ dimensions, metric, fields, embeddings }) {
  const named = Object.entries(embeddings ?? {});
  const descriptions = named.map(([name, embedding]) => `${name}: ${embedding.dimensions} dimensions, ${embedding.metric}`);
  getElement("schema").textContent = [dimensions && `${dimensions} dimensions`, metric, ...descriptions, Object.keys(fields).join(", ")]
    .filter(Boolean).join(" · ");
  const names = [...(dimensions ? ["default"] : []), ...named.map(([name]) => name)];
  const select = getElement("using");
  getElement("using-label").hidden = named.length === 0;
  // Replacing the options would reset the user's choice.
  if (names.join() !== [...select.options].map((option) => option.value).join()) {
    select.replaceChildren(...names.map((name) => createElement("option", {}, name)));
  }
}

export function showOverview(status) {
  showSchema(status.schema);
  showHealth(...assessHealth(status), status.warnings);
  showSummary(status);
  showPlacement(status);
  showJobs(status);
  fillTable(getElement("purges"), ["Purge", "State", "Deleted"],
    status.purges.map((purge) => [`#${purge.purge_id}`, createStateBadge(getPurgeState(status, purge)), formatCount(purge.deleted_count)]), "No purge has run.");
}
