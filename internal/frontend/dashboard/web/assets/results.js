// Shows the parts of a results page.

import { createBadge, createElement, fillTable, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { createIsolatedText, createJsonText, createValueText, formatText } from "./values.js";

const MAX_PAYLOAD_LENGTH = 500;

// The text that the last click on an id has put into the field "Similar to".
let clickedTarget = null;

// New words start a text search, unless the target was typed too.
export function clearClickedTarget() {
  if (getElement("target").value === clickedTarget) getElement("target").value = "";
  clickedTarget = null;
}

function createIdButton(id) {
  const button = createElement("button", { type: "button", title: "Find similar records" }, createValueText(id));
  button.onclick = () => {
    clickedTarget = formatText(id);
    getElement("target").value = clickedTarget;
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
      ...fieldNames.map((name) => createValueText(fields.get(name), isText(name))),
      createPayloadCell(record.payload),
    ];
  });
  fillTable(getElement("results"), ["id", ...measures, ...fieldNames, "payload"], rows, "No record matches.");
  getElement("results").parentElement.scrollTo(0, 0);
}

const joinParts = (parts, separator) => parts.flatMap((part, index) => (index > 0 ? [separator, part] : [part]));

// A note is a string or a list of strings and elements.
function listNotes(page, { selections, hasTypedFilter, isHybrid }) {
  const { corrections = {}, incomplete_facets: incompleteFacets = [] } = page;
  const hasFacets = Object.values(page.facets ?? {}).some((buckets) => buckets.length > 0);
  return [
    ...Object.entries(corrections).map(([typed, terms]) =>
      ["“", createIsolatedText(typed), "” also matches “", ...joinParts(terms.map(createIsolatedText), "”, “"), "”."]),
    page.text_match === "any" && `No record ${hasTypedFilter ? "that passes the filter " : ""}has all of the words.`,
    ...selections.map(([field, values]) =>
      [`Only records whose ${field} is `, ...joinParts(values.map((value) => createValueText(value)), " or "), " are shown."]),
    page.incomplete_terms && "A limit on expansions may have cut the matches.",
    page.isCut && "A search ends after 1,000 records. Narrow it to see others.",
    hasFacets && page.estimated && "The counts are estimates from a sample, so the most frequent values may be other ones.",
    hasFacets && isHybrid && "The counts include only the records that match the words.",
    incompleteFacets.length > 0 && `More frequent values of ${incompleteFacets.join(" and ")} may be missing.`,
  ].filter(Boolean);
}

// Says how the typed text was changed or relaxed, and what the page and its counts omit. page is undefined after an error.
export function showNotes(page, request) {
  getElement("text-notes").replaceChildren(...joinParts(page ? listNotes(page, request) : [], " ").flat());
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
