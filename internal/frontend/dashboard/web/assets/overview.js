// Shows the latest response of /v1/status.

import { createBadge, createElement, fillTable, getElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";

const SEVERITIES = { live: "good", serving: "good", done: "good", running: "accent", recovering: "warning", decommissioning: "warning", down: "bad" };

const createStateBadge = (state) => createBadge(SEVERITIES[state] ?? "", state);

export function showHealth(severity, text, warnings) {
  getElement("health").className = `badge ${severity}`;
  getElement("health").textContent = text;
  const list = getElement("warnings");
  // Replacing an unchanged alert would make a screen reader repeat it.
  if (list.textContent !== warnings.join("")) list.replaceChildren(...warnings.map((warning) => createElement("li", {}, warning)));
}

function assessHealth(status) {
  const replicas = status.shards.flatMap((shard) => shard.replicas);
  if (status.shards.some((shard) => !shard.leader)) return ["bad", "a shard has no leader"];
  if (status.max_index_lag_ms > status.lag_bound_ms) return ["bad", "lag exceeds the bound"];
  if (status.nodes.some((node) => node.state === "down")) return ["warning", "a node is down"];
  if (replicas.some((replica) => replica.state !== "serving")) return ["warning", "a replica is recovering"];
  return status.warnings.length > 0 ? ["warning", "needs attention"] : ["good", "healthy"];
}

function showSummary(status) {
  const liveNodes = status.nodes.filter((node) => node.state !== "down");
  const formatTotal = (field) => formatBytes(liveNodes.reduce((sum, node) => sum + node[field], 0));
  const fullest = status.nodes.reduce((a, b) => (b.memory_bytes / b.memory_limit_bytes > a.memory_bytes / a.memory_limit_bytes ? b : a));
  const figures = [
    ["Records", formatCount(status.record_count), `in ${status.shards.length} ${status.shards.length === 1 ? "shard" : "shards"}`],
    ["Index lag", formatDuration(status.max_index_lag_ms), `bound ${formatDuration(status.lag_bound_ms)}`],
    ["Memory", formatBytes(fullest.memory_bytes), `of ${formatBytes(fullest.memory_limit_bytes)} on ${fullest.name}, the fullest`],
    ["Tombstones", formatCount(status.tombstone_count), "over all replicas"],
    ["Disk", formatTotal("disk_bytes"), `of ${formatTotal("disk_capacity_bytes")} over all live nodes`],
    ["Nodes", `${liveNodes.length} of ${status.nodes.length}`, "live"],
  ];
  getElement("summary").replaceChildren(...figures.map(([name, value, detail]) => createElement("div", { class: "card" },
    createElement("dt", { class: "muted" }, name), createElement("dd", { class: "value" }, value), createElement("dd", { class: "muted" }, detail))));
}

function showPlacement(status) {
  const badgesByNode = new Map(status.nodes.map((node) => [node.name, []]));
  for (const shard of status.shards) {
    for (const replica of shard.replicas) {
      const isServing = replica.state === "serving";
      const isLeader = shard.leader === replica.node;
      const severity = replica.index_lag_ms > status.lag_bound_ms ? "bad" : SEVERITIES[replica.state];
      const text = `${isLeader ? "★ " : ""}shard ${shard.id} · ${isServing ? formatDuration(replica.index_lag_ms) : replica.state}`;
      badgesByNode.get(replica.node)?.push(createBadge(severity !== "good" ? severity : isLeader ? "accent" : "", text));
    }
  }
  fillTable(getElement("placement"), ["Node", "State", "Records", "Peak memory", "Replicas"], status.nodes.map((node) => [
    node.zone ? `${node.name} (${node.zone})` : node.name,
    createStateBadge(node.state),
    ...(node.state === "down" ? ["–", "–"] : [formatCount(node.record_count), formatBytes(node.peak_memory_bytes)]),
    badgesByNode.get(node.name),
  ]));
}

export function showOverview(status) {
  const { dimensions, metric, fields } = status.schema;
  getElement("schema").textContent = [`${dimensions} dimensions`, metric, Object.keys(fields).join(", ")].filter(Boolean).join(" · ");
  showHealth(...assessHealth(status), status.warnings);
  showSummary(status);
  showPlacement(status);
  fillTable(getElement("purges"), ["Purge", "State", "Deleted"],
    status.purges.map((purge) => [`#${purge.purge_id}`, createStateBadge(purge.state), formatCount(purge.deleted_count)]), "No purge has run.");
}
