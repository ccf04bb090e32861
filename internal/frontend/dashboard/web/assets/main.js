import { callApi } from "./api.js";
import { updateCharts } from "./charts.js";
import { getElement } from "./dom.js";
import { showHealth, showOverview } from "./overview.js";
import { setSearchSchema, startSearchConsole } from "./search.js";

const POLL_INTERVAL_MS = 1000;
const AGE_INTERVAL_MS = 200;
// One poll interval, plus the time for which a node waits for peers that do not answer.
const MAX_AGE_MS = 3000;

const openedAt = Date.now();
let updatedAt = null;
let pollError = null;

// Returns the arguments of showHealth, or null if the figures are current.
function describeStaleness(ageMs) {
  if (getElement("token-dialog").open) return ["warning", "token needed", []];
  if (pollError) return ["bad", "no status", [`This node returned no status. ${pollError.message}`]];
  return ageMs > MAX_AGE_MS ? ["bad", "no status", ["This node does not answer."]] : null;
}

function showAge() {
  const ageMs = Date.now() - (updatedAt ?? openedAt);
  const staleness = describeStaleness(ageMs);
  getElement("age").textContent = updatedAt ? `updated ${Math.floor(ageMs / 1000)} s ago` : "";
  document.body.classList.toggle("is-stale", staleness !== null);
  if (staleness) showHealth(...staleness);
}

async function pollStatus() {
  let status = null;
  try {
    status = JSON.parse(await callApi("v1/status"));
    // No line may connect two samples across a time without status.
    if (updatedAt && Date.now() - updatedAt > MAX_AGE_MS) updateCharts(null);
    updatedAt = Date.now();
    pollError = null;
  } catch (error) {
    pollError = error;
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
  updateCharts(status);
  if (status) {
    showOverview(status);
    setSearchSchema(status);
  }
  showAge();
}

startSearchConsole();
setInterval(showAge, AGE_INTERVAL_MS);
pollStatus();
