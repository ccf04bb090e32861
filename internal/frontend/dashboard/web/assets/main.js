import { callApi } from "./api.js";
import { updateCharts } from "./charts.js";
import { getElement } from "./dom.js";
import { showHealth, showOverview } from "./overview.js";
import { runSearch } from "./search.js";

const POLL_INTERVAL_MS = 1000;

async function pollStatus() {
  const status = await callApi("v1/status").catch((error) => {
    showHealth("bad", "no status", [`This node returned no status. ${error.message}`]);
    return null;
  });
  setTimeout(pollStatus, POLL_INTERVAL_MS);
  document.body.classList.toggle("is-stale", !status);
  updateCharts(status);
  if (status) showOverview(status);
}

getElement("search").onsubmit = runSearch;
pollStatus();
