// Builds the request of a results page from the search form.

import { getElement } from "./dom.js";

const SAMPLE_SIZE = 10000;
const FACET_LIMIT = 6;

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

// Returns the typed filter, as JSON text, with the conditions of the checked facet values added.
function encodeFilter(typedFilter, facets) {
  const conditions = facets.filter(({ selected }) => selected.size > 0).map(({ field, selected }) =>
    `${JSON.stringify(field)}: ${JSON.stringify({ in: [...selected] })}`);
  return `{${[typedFilter.slice(1, -1).trim(), ...conditions].filter(Boolean).join(", ")}}`;
}

// Returns the path, the facets that apply, and a function from a cursor to the body.
export function buildRequest(allFacets) {
  const text = getElement("text").value.trim();
  const target = getElement("target").value;
  const typedFilter = checkJson("filter", getElement("filter").value.trim() || "{}");
  if (!typedFilter.startsWith("{")) throw new Error("The filter is not a JSON object.");
  const typedConditions = JSON.parse(typedFilter);
  const facets = allFacets.filter(({ field }) => !Object.hasOwn(typedConditions, field));
  const isRanked = Boolean(text || target);
  const facetOptions = facets.map(({ field }) => [field, { limit: FACET_LIMIT, exclude_own_filter: true }]);
  const options = {
    [isRanked ? "k" : "limit"]: getElement("limit").valueAsNumber,
    consistency: getElement("consistency").value,
    text: text || undefined,
    using: target && !getElement("using-label").hidden ? getElement("using").value : undefined,
    count: true,
    facets: facets.length > 0 ? Object.fromEntries(facetOptions) : undefined,
    sample_size: SAMPLE_SIZE,
    profile: true,
  };
  const members = [`"filter": ${encodeFilter(typedFilter, facets)}`, ...(target ? [encodeTarget(target)] : [])];
  return {
    path: isRanked ? "v1/search" : "v1/query",
    facets,
    // The count of a hybrid search omits the records that only the embedding finds.
    isCounted: !(text && target),
    encodeBody: (cursor) => `{${members.join(", ")}, ${JSON.stringify({ ...options, cursor }).slice(1)}`,
  };
}
