// The search console.

import { callApi } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { createFacet, showFacets } from "./facets.js";
import { formatDuration } from "./format.js";
import { clearClickedTarget, showNotes, showProfile, showRecords } from "./results.js";
import { describeRange, fetchPage } from "./search_page.js";
import { buildRequest, readForm } from "./search_request.js";

const FACET_TYPES = ["keyword", "keyword_list", "bool"];
const MAX_FACET_COUNT = 4;
const SUGGESTION_LIMIT = 5;

let fieldTypes = new Map();
let facets = [];
let shownRequest = null;
// isSearching says that the shown page is about to be replaced by that of another request.
let isSearching = false;
// A response is shown only if no later request of its kind has been sent.
let searchCount = 0;
let suggestionCount = 0;

export function setSearchSchema({ schema, indexes = [] }) {
  fieldTypes = new Map(Object.entries(schema?.fields ?? {}));
  const readyFields = indexes.filter(({ state }) => state === "ready").map(({ field }) => field);
  getElement("text-label").hidden = !readyFields.some((field) => fieldTypes.get(field) === "text");
  if (getElement("text-label").hidden) getElement("text").value = "";
  facets = readyFields.filter((field) => FACET_TYPES.includes(fieldTypes.get(field))).slice(0, MAX_FACET_COUNT)
    .map((field) => facets.find((facet) => facet.field === field) ?? createFacet(field));
}

// Results stay visible while the form is edited, but must not pass for those of the new input.
function markOutdatedResults() {
  getElement("outdated").hidden = !shownRequest || shownRequest.form === readForm();
}

function setPageButton(id, request, position) {
  getElement(id).hidden = !position;
  getElement(id).onclick = () => {
    if (isSearching || request.form !== readForm()) getElement("search").requestSubmit();
    else showPage(() => request, position, true);
  };
}

function showResponse(request, page, position, durationMs) {
  shownRequest = page && request;
  getElement("result-summary").textContent = page ? `${describeRange(page, request)} in ${formatDuration(durationMs)}` : "";
  if (page) showRecords(page.records, fieldTypes);
  else getElement("results").replaceChildren();
  showNotes(page, request);
  showFacets(request?.facets ?? [], page ?? {});
  showProfile(page?.profile);
  setPageButton("previous-page", request, position.previous);
  setPageButton("next-page", request, page?.next);
}

// fetchPage describes position. isPaging says that the shown page belongs to the same request, so it outlasts an error.
async function showPage(getRequest, position, isPaging) {
  const searchNumber = ++searchCount;
  const startTime = performance.now();
  isSearching = !isPaging;
  clearSuggestions();
  getElement("results-page").ariaBusy = "true";
  let request, page, error;
  try {
    request = getRequest();
    page = await fetchPage(request, position);
  } catch (caught) {
    error = caught;
  }
  if (searchNumber !== searchCount) return;
  isSearching = false;
  getElement("results-page").ariaBusy = "false";
  getElement("search-error").textContent = error?.message ?? "";
  if (page || !isPaging) showResponse(request, page, position, performance.now() - startTime);
  markOutdatedResults();
  if (!getElement("facets").contains(document.activeElement)) getElement("console").scrollIntoView();
}

function clearSuggestions() {
  suggestionCount++;
  getElement("suggestions").replaceChildren();
}

async function showSuggestions() {
  const prefix = getElement("text").value;
  if (!prefix.trim()) return clearSuggestions();
  const suggestionNumber = ++suggestionCount;
  // The search itself reports an error that also affects it.
  const text = await callApi("v1/suggest", JSON.stringify({ prefix, limit: SUGGESTION_LIMIT })).catch(() => "{}");
  if (suggestionNumber !== suggestionCount) return;
  getElement("suggestions").replaceChildren(...(JSON.parse(text).suggestions ?? []).map((suggestion) => {
    const button = createElement("button", { type: "button", class: "secondary", dir: "auto" }, suggestion);
    button.onclick = () => {
      getElement("text").value = suggestion;
      getElement("search").requestSubmit();
    };
    return button;
  }));
}

export function startSearchConsole() {
  const form = getElement("search");
  form.onsubmit = (event) => {
    event.preventDefault();
    showPage(() => buildRequest(facets), { offset: 0 }, false);
  };
  form.oninput = markOutdatedResults;
  getElement("text").oninput = () => {
    clearClickedTarget();
    showSuggestions();
  };
}
