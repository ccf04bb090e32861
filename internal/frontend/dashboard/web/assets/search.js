// The search console.

import { callApi } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { parsePage } from "./records.js";
import { showFacets, showProfile, showRecords, showTextNotes } from "./results.js";
import { buildRequest } from "./search_request.js";

const FACET_TYPES = ["keyword", "keyword_list", "bool"];
const MAX_FACET_COUNT = 4;
const SUGGESTION_LIMIT = 5;

let fieldTypes = new Map();
// Each has a field, and the set of its checked values.
let facets = [];
// A response is shown only if no later request of its kind has been sent.
let searchCount = 0;
let suggestionCount = 0;

export function setSearchSchema({ schema, indexes = [] }) {
  fieldTypes = new Map(Object.entries(schema?.fields ?? {}));
  const readyFields = indexes.filter(({ state }) => state === "ready").map(({ field }) => field);
  getElement("text-label").hidden = !readyFields.some((field) => fieldTypes.get(field) === "text");
  if (getElement("text-label").hidden) getElement("text").value = "";
  facets = readyFields.filter((field) => FACET_TYPES.includes(fieldTypes.get(field))).slice(0, MAX_FACET_COUNT)
    .map((field) => facets.find((facet) => facet.field === field) ?? { field, selected: new Set() });
}

function describePage({ records, next_cursor: nextCursor, count, estimated }, request, offset) {
  if (offset === 0 && !nextCursor) return `${records.length} found`;
  if (records.length === 0) return "no more found";
  const range = offset === 0 ? `the first ${records.length}` : `${offset + 1} to ${offset + records.length}`;
  return request.isCounted ? `${range} of ${estimated ? "about " : ""}${formatCount(count)}` : range;
}

function setPageButton(id, request, position) {
  getElement(id).hidden = !position;
  getElement(id).onclick = () => showPage(() => request, position);
}

// position has the page's cursor, the number of records before it, and the position of the previous page.
async function showPage(getRequest, position) {
  const searchNumber = ++searchCount;
  const startTime = performance.now();
  clearSuggestions();
  getElement("run-search").disabled = true;
  let request, page, error;
  try {
    request = getRequest();
    page = parsePage(await callApi(request.path, request.encodeBody(position.cursor)));
  } catch (caught) {
    error = caught;
  }
  if (searchNumber !== searchCount) return;
  getElement("run-search").disabled = false;
  getElement("search-error").textContent = error?.message ?? "";
  getElement("result-summary").textContent = page
    ? `${describePage(page, request, position.offset)} in ${formatDuration(performance.now() - startTime)}` : "";
  if (page) showRecords(page.records, fieldTypes);
  else getElement("results").replaceChildren();
  showTextNotes(page ?? {});
  showFacets(request?.facets ?? [], page?.facets);
  showProfile(page?.profile);
  setPageButton("previous-page", request, position.previous);
  setPageButton("next-page", request, page?.next_cursor
    && { cursor: page.next_cursor, offset: position.offset + page.records.length, previous: position });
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
    showPage(() => buildRequest(facets), { offset: 0 });
  };
  // A browser ignores Enter while the button is disabled, but a new search replaces a slow one.
  form.onkeydown = (event) => {
    if (event.key !== "Enter" || event.isComposing || event.target.tagName !== "INPUT") return;
    event.preventDefault();
    form.requestSubmit();
  };
  getElement("text").oninput = showSuggestions;
}
