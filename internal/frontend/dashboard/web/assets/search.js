// The search console.

import { callApi } from "./api.js";
import { createElement, fillTable, getElement } from "./dom.js";
import { formatDuration } from "./format.js";

const MAX_PAYLOAD_LENGTH = 500;

// Returns text unchanged if it is JSON, since parsing would round large integers.
function checkJson(name, text) {
  try {
    JSON.parse(text);
  } catch (error) {
    throw new Error(`The ${name} is not JSON: ${error.message}`);
  }
  return text;
}

function buildRequest() {
  const target = getElement("target").value;
  const filter = getElement("filter").value.trim();
  const members = [`"consistency": ${JSON.stringify(getElement("consistency").value)}`, `"${target ? "k" : "limit"}": ${getElement("limit").valueAsNumber}`];
  if (filter) members.push(`"filter": ${checkJson("filter", filter)}`);
  if (target) members.push(/^\s*\[\s*-?\d/.test(target) ? `"embedding": ${checkJson("embedding", target)}` : `"like_id": ${JSON.stringify(target)}`);
  return { path: target ? "v1/search" : "v1/query", body: `{${members.join(", ")}}` };
}

function createIdButton(id) {
  const button = createElement("button", { type: "button", title: "Find similar records" }, id);
  button.onclick = () => {
    getElement("target").value = id;
    getElement("search").requestSubmit();
  };
  return button;
}

const formatValue = (value) => (typeof value === "string" ? value : (JSON.stringify(value) ?? ""));

function showRecords(records) {
  const fieldNames = [...new Set(records.flatMap((record) => Object.keys(record.fields ?? {})))].sort();
  const hasDistance = records.some((record) => "distance" in record);
  fillTable(getElement("results"), ["id", ...(hasDistance ? ["distance"] : []), ...fieldNames, "payload"], records.map((record) => {
    const fields = new Map(Object.entries(record.fields ?? {}));
    const payload = formatValue(record.payload ?? "").slice(0, MAX_PAYLOAD_LENGTH);
    return [
      createIdButton(record.id),
      ...(hasDistance ? [Number(formatValue(record.distance)).toFixed(4)] : []),
      ...fieldNames.map((name) => formatValue(fields.get(name))),
      createElement("span", { title: payload }, payload),
    ];
  }), "No record matches.");
}

export async function runSearch(event) {
  event.preventDefault();
  const button = getElement("run-search");
  if (button.disabled) return;
  button.disabled = true;
  getElement("search-error").textContent = "";
  try {
    const { path, body } = buildRequest();
    const startTime = performance.now();
    const { records } = await callApi(path, body);
    getElement("result-summary").textContent = `${records.length} found in ${formatDuration(performance.now() - startTime)}`;
    showRecords(records);
  } catch (error) {
    getElement("search-error").textContent = error.message;
    getElement("result-summary").textContent = "";
    getElement("results").replaceChildren();
  } finally {
    button.disabled = false;
  }
}
