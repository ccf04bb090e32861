// Derives each chart's series from consecutive responses of /v1/status.

import { Chart } from "./chart.js";
import { getElement } from "./dom.js";
import { formatBytes, formatCompact, formatDuration, formatPercent } from "./format.js";

const listLiveNodes = (status) => status.nodes.filter((node) => node.state !== "down");
const mapNodes = (status, getValue) => new Map(listLiveNodes(status).map((node) => [node.name, getValue(node)]));

// A replica that does not serve has an unknown lag, unless that is above the bound. Its node then has a gap.
function getLags(status) {
  const lags = new Map();
  for (const [name, replicas] of Map.groupBy(status.shards.flatMap((shard) => shard.replicas), (replica) => replica.node)) {
    const lag = Math.max(...replicas.map((replica) => replica.index_lag_ms));
    if (lag > status.lag_bound_ms || replicas.every((replica) => replica.state === "serving")) lags.set(name, lag);
  }
  return lags;
}

// A count that fell belongs to a node that restarted.
function getRefusalRates(status, previous, elapsedSeconds) {
  const rates = new Map();
  for (const node of listLiveNodes(status)) {
    const earlier = previous && listLiveNodes(previous).find((other) => other.name === node.name);
    for (const [reason, count] of Object.entries(earlier ? node.refusal_counts : {})) {
      const earlierCount = earlier.refusal_counts[reason] ?? 0;
      rates.set(reason, (rates.get(reason) ?? 0) + (count < earlierCount ? count : count - earlierCount) / elapsedSeconds);
    }
  }
  return rates;
}

function describeMemoryLimit(status) {
  const limits = new Set(status.nodes.map((node) => node.memory_limit_bytes));
  return { value: 100, label: limits.size === 1 ? `cap ${formatBytes([...limits][0])}` : "each node's cap" };
}

const definitions = [
  {
    id: "lag-chart", title: "Index lag", subtitle: "highest on each node", format: formatDuration, getValues: getLags,
    getLimit: (status) => ({ value: status.lag_bound_ms, label: `bound ${formatDuration(status.lag_bound_ms)}` }),
  },
  {
    id: "memory-chart", title: "Memory", subtitle: "resident, as a share of the cap", format: formatPercent, getLimit: describeMemoryLimit,
    getValues: (status) => mapNodes(status, (node) => (100 * node.memory_bytes) / node.memory_limit_bytes),
  },
  {
    id: "tombstone-chart", title: "Tombstone debt", subtitle: "graph slots to reclaim", format: formatCompact,
    getValues: (status) => mapNodes(status, (node) => node.tombstone_count),
  },
  {
    id: "refusal-chart", title: "Refused writes", subtitle: "per second, by reason", format: formatCompact,
    emptyText: "No write was refused.", getValues: getRefusalRates,
  },
  {
    id: "purge-chart", title: "Purge progress", subtitle: "records deleted", format: formatCompact, emptyText: "No purge has run.",
    getValues: (status) => new Map(status.purges.map((purge) => [`#${purge.purge_id}:`, purge.deleted_count])),
  },
  {
    id: "record-chart", title: "Records", subtitle: "as a share of each node's capacity", format: formatPercent,
    getValues: (status) => mapNodes(status, (node) => (100 * node.record_count) / Math.max(node.record_capacity, 1)),
    getLimit: () => ({ value: 100, label: "capacity" }),
  },
];

const charts = definitions.map((definition) => ({ ...definition, chart: new Chart(getElement("charts"), definition) }));
let previous = null;

// A null status leaves a gap in every chart.
export function updateCharts(status) {
  const time = Date.now();
  for (const { chart, getValues, getLimit } of charts) {
    if (status) chart.addSample(time, getValues(status, previous?.status, (time - previous?.time) / 1000), getLimit?.(status));
    else chart.addSample(time, new Map());
  }
  previous = { status, time };
}
