// Shows the parts of a results page.

import { createBadge, createElement, fillTable, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { createJsonText, createValueText, formatText } from "./values.js";

const MAX_PAYLOAD_LENGTH = 500;

function createIdButton(id) {
  const button = createElement("button", { type: "button", title: "Find similar records" }, formatText(id));
  button.onclick = () => {
    getElement("target").value = formatText(id);
    getElement("text").value = "";
    getElement("search").requestSubmit();
  };
  return button;
}

function createPayloadCell(payload) {
  if (!payload) return createValueText(undefined);
  const characters = [...payload];
  const shown = createJsonText(characters.slice(0, MAX_PAYLOAD_LENGTH).join(""));
  if (characters.length > MAX_PAYLOAD_LENGTH) {
    shown.append("…", createBadge("warning", `cut: ${MAX_PAYLOAD_LENGTH} of ${characters.length} characters`));
  }
  return shown;
}

// fieldTypes maps each field to its type. Text fields come first.
export function showRecords(records, fieldTypes) {
  const isText = (name) => fieldTypes.get(name) === "text";
  const fieldNames = [...new Set(records.flatMap((record) => Object.keys(record.fields ?? {})))]
    .sort().sort((a, b) => isText(b) - isText(a));
  const measures = ["score", "distance"].filter((name) => records.some((record) => name in record));
  const rows = records.map((record) => {
    const fields = new Map(Object.entries(record.fields ?? {}));
    return [
      createIdButton(record.id),
      ...measures.map((name) => createElement("span", {}, record[name]?.toFixed(4) ?? "unknown")),
      ...fieldNames.map((name) => createValueText(fields.get(name))),
      createPayloadCell(record.payload),
    ];
  });
  fillTable(getElement("results"), ["id", ...measures, ...fieldNames, "payload"], rows, "No record matches.");
  getElement("results").parentElement.scrollTo(0, 0);
}

// Says how the typed text was changed or relaxed.
export function showTextNotes({ corrections = {}, text_match: match, incomplete_terms: isIncomplete }) {
  getElement("text-notes").textContent = [
    ...Object.entries(corrections).map(([typed, terms]) => `“${typed}” also matches “${terms.join("”, “")}”.`),
    match === "any" && "No record has all of the words.",
    isIncomplete && "A limit on expansions may have cut the matches.",
  ].filter(Boolean).join(" ");
}

function createFacetOption(selected, value, count) {
  const checkbox = createElement("input", { type: "checkbox" });
  checkbox.checked = selected.has(value);
  checkbox.onchange = () => {
    if (!selected.delete(value)) selected.add(value);
    getElement("search").requestSubmit();
  };
  const countText = createElement("span", { class: "muted" }, count === undefined ? "" : formatCount(count));
  return createElement("label", {}, checkbox, createValueText(value), countText);
}

// A checked value stays listed even if it is not among the buckets, so that it can be cleared.
export function showFacets(facets, bucketsByField = {}) {
  const buckets = new Map(Object.entries(bucketsByField));
  getElement("facets").replaceChildren(...facets.flatMap(({ field, selected }) => {
    const counts = new Map(buckets.get(field)?.map(({ value, count }) => [value, count]));
    const options = [...new Set([...counts.keys(), ...selected])]
      .map((value) => createFacetOption(selected, value, counts.get(value)));
    return options.length > 0 ? createElement("fieldset", {}, createElement("legend", {}, field), ...options) : [];
  }));
}

export function showProfile(profile) {
  getElement("profile").hidden = !profile;
  if (!profile) return;
  const formatCounts = (counts = {}) =>
    Object.entries(counts).map(([name, count]) => `${name} ${formatCount(count)}`).join(", ");
  getElement("profile-total").textContent = `${formatCount(profile.total_us)} µs at the coordinator`;
  fillTable(getElement("profile-nodes"), ["Node", "Plan", "Work", "Stages, µs"], (profile.nodes ?? []).map(
    (node) => [node.node, node.plan, formatCounts(node.work), formatCounts(node.stage_us)]), "No node did any work.");
}
