// Builds the request of a results page from the search form.

import { getElement } from "./dom.js";
import { TOKEN_PATTERN } from "./records.js";

const SAMPLE_SIZE = 10000;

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
function parseTarget(target) {
  if (/^".*"$/s.test(target)) return { like_id: JSON.parse(checkJson("quoted id", target)) };
  if (/^\s*\[\s*-?\d[\d\s,.eE+-]*\]?\s*$/.test(target)) return { embedding: checkJson("embedding", target) };
  return target ? { like_id: target } : {};
}

// Returns the JSON text of an object with the members of objectText, and those of members that are not undefined.
function addMembers(objectText, members) {
  const texts = [objectText, JSON.stringify(members)].map((text) => text.slice(1, -1).trim());
  return `{${texts.filter(Boolean).join(", ")}}`;
}

// Returns objectText with another value for its member name, and the text of the other members unchanged.
function replaceMember(objectText, name, value) {
  let depth = 0;
  let previous = "";
  let valueStart;
  for (const { 0: token, index } of objectText.matchAll(TOKEN_PATTERN)) {
    if (depth === 1 && token === ":" && JSON.parse(previous) === name) valueStart = index + 1;
    if (depth === 1 && valueStart && (token === "," || token === "}")) {
      return objectText.slice(0, valueStart) + JSON.stringify(value) + objectText.slice(index);
    }
    depth += Number(token === "{" || token === "[") - Number(token === "}" || token === "]");
    previous = token;
  }
  return objectText;
}

// Returns the conditions without which the count and the facets of a vector search include records that it cannot return.
function getRankableConditions(likeId, using = "default") {
  return { $embedding: { name: using, exists: true }, ...(likeId !== undefined && { $id: { not_in: [likeId] } }) };
}

// Returns a filter that also has conditions, or null if it has no free key for them.
function addConditions(filterText, conditions) {
  const filter = JSON.parse(filterText);
  if (!Object.keys(conditions).some((key) => Object.hasOwn(filter, key))) return addMembers(filterText, conditions);
  return Object.hasOwn(filter, "$or") ? null : addMembers(filterText, { $or: [conditions] });
}

// Returns what the form's fields hold, for a comparison.
export const readForm = () => JSON.stringify(
  ["text", "target", "using", "filter", "limit", "consistency"].map((id) => getElement(id).value));

// Returns the description of the request, with the functions that encode its bodies.
export function buildRequest(allFacets) {
  const text = getElement("text").value.trim();
  const target = getElement("target").value;
  const { like_id: likeId, embedding } = parseTarget(target);
  const using = target && !getElement("using-label").hidden ? getElement("using").value : undefined;
  const typedFilter = checkJson("filter", getElement("filter").value.trim() || "{}");
  if (!typedFilter.startsWith("{")) throw new Error("The filter is not a JSON object.");
  const typedConditions = JSON.parse(typedFilter);
  const facets = allFacets.filter(({ field }) => !Object.hasOwn(typedConditions, field));
  const selections = facets.filter(({ selected }) => selected.size > 0).map(({ field, selected }) => [field, [...selected]]);
  // The count of a hybrid search omits the records that only the embedding finds.
  const countedFilter = !target ? typedFilter : !text && addConditions(typedFilter, getRankableConditions(likeId, using));
  const baseFilter = countedFilter || typedFilter;
  const { $text: typedText } = typedConditions;
  const typedQueries = {
    $text: typeof typedText === "string" ? { query: typedText } : typedText,
    text: text ? { query: text } : undefined,
  };
  const encodeFilter = ({ $text }, checked) => addMembers($text ? replaceMember(baseFilter, "$text", $text) : baseFilter,
    Object.fromEntries(checked.map(([field, values]) => [field, { in: values }])));
  const isRanked = Boolean(text || target);
  const sizeKey = isRanked ? "k" : "limit";
  const pageSize = getElement("limit").valueAsNumber;
  const consistency = getElement("consistency").value;
  const encodeBody = (queries, options, checked = selections) =>
    addMembers(`{"filter": ${encodeFilter(queries, checked)}${embedding ? `, "embedding": ${embedding}` : ""}}`,
      { text: queries.text, like_id: likeId, using, consistency, ...options });
  // One value more than is shown reveals that there are more.
  const getFacetOptions = () => facets.map(({ field, limit }) => [field, { limit: limit + 1, exclude_own_filter: true }]);
  return {
    path: isRanked ? "v1/search" : "v1/query",
    form: readForm(),
    facets,
    selections,
    isRanked,
    isHybrid: Boolean(text && target),
    isCounted: Boolean(countedFilter),
    hasTypedFilter: Object.keys(typedConditions).length > 0,
    // The functions below take these text queries, perhaps with further options.
    typedQueries,
    // Returns the path and the body that find how the words match without the checked values.
    encodeUnchecked: (queries) => (target || queries.text
      ? ["v1/search", encodeBody(queries, { k: 1, consistency: "strong" }, [])]
      : ["v1/query", encodeBody(queries, { limit: 1, consistency: "strong" }, [])]),
    encodePage: (queries, cursor) => encodeBody(queries, {
      [sizeKey]: pageSize,
      cursor,
      count: true,
      facets: facets.length > 0 ? Object.fromEntries(getFacetOptions()) : undefined,
      sample_size: SAMPLE_SIZE,
      profile: true,
    }),
    encodeFacet: (queries, field) => encodeBody(queries, {
      [sizeKey]: 1,
      facets: Object.fromEntries(getFacetOptions().filter(([name]) => name === field)),
      sample_size: SAMPLE_SIZE,
    }, selections.filter(([name]) => name !== field)),
    encodeNextRecord: (queries, cursor) => encodeBody(queries, { [sizeKey]: 1, cursor, consistency: "strong" }),
  };
}
