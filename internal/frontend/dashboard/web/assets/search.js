// The search console.

import { callApi } from "./api.js";
import { createBadge, createElement, fillTable, getElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { parseRecords } from "./records.js";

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

// The target is a JSON string, which is an id; or a list of numbers; or else an id as it is.
function encodeTarget(target) {
  if (/^".*"$/s.test(target)) return `"like_id": ${checkJson("quoted id", target)}`;
  if (/^\s*\[\s*-?\d[\d\s,.eE+-]*\]?\s*$/.test(target)) return `"embedding": ${checkJson("embedding", target)}`;
  return `"like_id": ${JSON.stringify(target)}`;
}

// Quotes text that could be taken for other text or for a list, and escapes its invisible characters.
function formatText(text) {
  const invisiblePattern = /(?! )[\p{C}\p{Z}]/gu;
  if (!/^$|^["[ ]| $/.test(text) && text.search(invisiblePattern) < 0) return text;
  const escapeUnit = (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return JSON.stringify(text).replace(invisiblePattern, (character) => character.split("").map(escapeUnit).join(""));
}

function buildRequest() {
  const target = getElement("target").value;
  const filter = getElement("filter").value.trim();
  const limit = getElement("limit").valueAsNumber;
  const members = [`"consistency": ${JSON.stringify(getElement("consistency").value)}`, `"${target ? "k" : "limit"}": ${limit}`];
  if (filter) members.push(`"filter": ${checkJson("filter", filter)}`);
  if (target) members.push(encodeTarget(target));
  if (target && !getElement("using-label").hidden) members.push(`"using": ${JSON.stringify(getElement("using").value)}`);
  return { path: target ? "v1/search" : "v1/query", body: `{${members.join(", ")}}`, limit };
}

function createIdButton(id) {
  const button = createElement("button", { type: "button", title: "Find similar records" }, formatText(id));
  button.onclick = () => {
    getElement("target").value = formatText(id);
    getElement("search").requestSubmit();
  };
  return button;
}

function formatValue(value) {
  if (typeof value === "string") return formatText(value);
  return Array.isArray(value) ? JSON.stringify(value) : String(value ?? "");
}

function createPayloadCell(payload) {
  const characters = [...payload];
  const shown = createElement("span", {}, characters.slice(0, MAX_PAYLOAD_LENGTH).join(""));
  if (characters.length > MAX_PAYLOAD_LENGTH) {
    shown.append("…", createBadge("warning", `cut: ${MAX_PAYLOAD_LENGTH} of ${characters.length} characters`));
  }
  return shown;
}

function showRecords(records) {
  const fieldNames = [...new Set(records.flatMap((record) => Object.keys(record.fields ?? {})))].sort();
  const hasDistance = records.some((record) => "distance" in record);
  fillTable(getElement("results"), ["id", ...(hasDistance ? ["distance"] : []), ...fieldNames, "payload"], records.map((record) => {
    const fields = new Map(Object.entries(record.fields ?? {}));
    return [
      createIdButton(record.id),
      ...(hasDistance ? [record.distance?.toFixed(4) ?? "unknown"] : []),
      ...fieldNames.map((name) => createElement("span", {}, formatValue(fields.get(name)))),
      createPayloadCell(record.payload ?? ""),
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
    const { path, body, limit } = buildRequest();
    const startTime = performance.now();
    const records = parseRecords(await callApi(path, body));
    const outcome = records.length < limit ? `${records.length} found` : `the first ${limit}`;
    getElement("result-summary").textContent = `${outcome} in ${formatDuration(performance.now() - startTime)}`;
    showRecords(records);
  } catch (error) {
    getElement("search-error").textContent = error.message;
    getElement("result-summary").textContent = "";
    getElement("results").replaceChildren();
  } finally {
    button.disabled = false;
  }
}
