// Shows the facets of a results page as checkboxes.

import { createElement, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { createValueText } from "./values.js";

const INITIAL_LIMIT = 6;
const LIMIT_FACTOR = 4;
// A request asks for one more, and the API allows 1,000.
const MAX_LIMIT = 999;

// selected has the checked values, and limit is the number of values to show.
export const createFacet = (field) => ({ field, selected: new Set(), limit: INITIAL_LIMIT });

function createOption({ field, selected }, value, countText) {
  const checkbox = createElement("input", { type: "checkbox", "data-key": JSON.stringify([field, value]) });
  checkbox.checked = selected.has(value);
  checkbox.onchange = () => {
    if (checkbox.checked) selected.add(value);
    else selected.delete(value);
    getElement("search").requestSubmit();
  };
  return createElement("label", {}, checkbox, createValueText(value), createElement("span", { class: "muted" }, countText));
}

function createMoreControl(facet) {
  if (facet.limit === MAX_LIMIT) return createElement("span", { class: "muted" }, "Further values are not shown.");
  const button = createElement("button", { type: "button", "data-key": facet.field }, "More values");
  button.onclick = () => {
    facet.limit = Math.min(facet.limit * LIMIT_FACTOR, MAX_LIMIT);
    getElement("search").requestSubmit();
  };
  return button;
}

// A checked value stays listed even if it is not among the buckets, so that it can be cleared.
function createFieldset(facet, buckets, isEstimated) {
  const counts = new Map(buckets.map(({ value, count }) => [value, `${isEstimated ? "≈" : ""}${formatCount(count)}`]));
  const values = new Set([...[...counts.keys()].slice(0, facet.limit), ...facet.selected]);
  if (values.size === 0) return [];
  return createElement("fieldset", {}, createElement("legend", {}, facet.field),
    ...[...values].map((value) => createOption(facet, value, counts.get(value) ?? "")),
    ...(buckets.length > facet.limit ? [createMoreControl(facet)] : []));
}

export function showFacets(facets, { facets: bucketsByField = {}, estimated: isEstimated }) {
  const container = getElement("facets");
  const focusedKey = document.activeElement?.dataset.key;
  const buckets = new Map(Object.entries(bucketsByField));
  container.replaceChildren(...facets.flatMap((facet) => createFieldset(facet, buckets.get(facet.field) ?? [], isEstimated)));
  if (focusedKey === undefined) return;
  const controls = [...container.querySelectorAll("[data-key]")];
  (controls.find((control) => control.dataset.key === focusedKey) ?? controls[0])?.focus({ preventScroll: true });
}
