// Fetches one results page, and describes what it covers.

import { callApi } from "./api.js";
import { formatCount } from "./format.js";
import { parsePage } from "./records.js";

// The pages of a search end after this many records.
const MAX_RANKED_COUNT = 1000;

// The cluster chooses the corrections, and between all and any words, by the whole filter. That choice is made without
// the checked values here, so that checking one only narrows the results, to the count beside it.
async function fetchInterpretation({ typedQueries, selections, encodeUnchecked }) {
  if (selections.length === 0) return { queries: typedQueries };
  const interpretation = { queries: {}, filterCorrections: {} };
  // The cluster resolves the filter's text first.
  for (const name of ["$text", "text"]) {
    const query = interpretation.queries[name] = typedQueries[name];
    if (!query) continue;
    const response = await callApi(...encodeUnchecked(interpretation.queries));
    const { text_match: match, corrections = {} } = JSON.parse(response);
    // After a fallback, no narrower filter has a record with all words either, so it gets the same corrections.
    const isFallback = match === "any" && query.match !== "any";
    if (!isFallback) interpretation.queries[name] = { ...query, match, typos: Object.keys(corrections).length > 0 };
    if (!isFallback || interpretation.corrections) interpretation.corrections = corrections;
    if (name === "$text") interpretation.filterCorrections = corrections;
  }
  return interpretation;
}

const listCorrections = (corrections = {}) =>
  Object.entries(corrections).flatMap(([typed, words]) => words.map((word) => `${typed} ${word}`));

// The cluster adds corrections only if nothing matches without them, and no option limits them to some words.
const hasAddedCorrections = (page, { corrections }) =>
  corrections !== undefined && listCorrections(page.corrections).some((pair) => !listCorrections(corrections).includes(pair));

// Returns page as it is without its added corrections. Only a facet with checked values then has matches.
async function fetchEmptyPage(request, interpretation, page) {
  const facets = {};
  let isEstimated = false;
  for (const [field] of request.selections) {
    const unchecked = parsePage(await callApi(request.path, request.encodeFacet(interpretation.queries, field)));
    if (hasAddedCorrections(unchecked, interpretation)) continue;
    facets[field] = unchecked.facets[field];
    isEstimated ||= Boolean(unchecked.estimated);
  }
  const { corrections } = interpretation;
  return { ...page, records: [], count: 0, next_cursor: undefined, corrections, facets, estimated: isEstimated };
}

// Returns the page, and the text queries that its cursor belongs to.
async function fetchInterpretedPage(request, interpretation, { cursor, queries = interpretation.queries }) {
  const fetchResponse = async (sent) => parsePage(await callApi(request.path, request.encodePage(sent, cursor)));
  let page = await fetchResponse(queries);
  if (queries === interpretation.queries && !hasAddedCorrections(page, interpretation)) return { page, queries };
  if (request.isHybrid && queries === interpretation.queries) {
    // The words match no record, and so neither without any correction. That leaves the vector ranking.
    queries = { ...queries, text: { ...queries.text, typos: false } };
    page = await fetchResponse(queries);
  }
  const emptyPage = await fetchEmptyPage(request, interpretation, page);
  if (!request.isHybrid || hasAddedCorrections(page, { corrections: interpretation.filterCorrections })) {
    return { page: emptyPage, queries };
  }
  return { page: { ...emptyPage, records: page.records, next_cursor: page.next_cursor }, queries };
}

// position has the page's cursor with its text queries, the number of records before it, the position of the previous
// page, and the interpretation of the first page. The result has the response's members and those that follow from them.
export async function fetchPage(request, position) {
  const interpretation = position.interpretation ?? await fetchInterpretation(request);
  const { page, queries } = await fetchInterpretedPage(request, interpretation, position);
  const end = position.offset + page.records.length;
  const isExact = request.isCounted && !page.estimated;
  // Each full page of a search has a cursor, also the last.
  const hasNext = Boolean(page.next_cursor) && (!request.isRanked || (isExact && page.count > end)
    || JSON.parse(await callApi(request.path, request.encodeNextRecord(queries, page.next_cursor))).records.length > 0);
  return {
    ...page,
    offset: position.offset,
    next: hasNext && { cursor: page.next_cursor, queries, offset: end, previous: position, interpretation },
    isCut: request.isRanked && end >= MAX_RANKED_COUNT && !(isExact && page.count <= end),
  };
}

export function describeRange({ records, offset, next, isCut, count, estimated }, { isCounted }) {
  const end = offset + records.length;
  const isLast = !next && !isCut;
  if (offset === 0 && isLast) return `${formatCount(end)} found`;
  if (records.length === 0) return "no more found";
  const range = offset === 0 ? `the first ${formatCount(end)}` : `${formatCount(offset + 1)} to ${formatCount(end)}`;
  if (isLast) return `${range} of ${formatCount(end)}`;
  return isCounted ? `${range} of ${estimated ? "about " : ""}${formatCount(count)}` : range;
}
