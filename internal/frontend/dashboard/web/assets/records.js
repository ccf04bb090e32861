// Parses the response of a query or search without changing a value.

export const TOKEN_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]:,]|[^\s"{}[\]:,]+/g;
const RECORD_DEPTH = 3;

// Returns the response. In its records, payload is its JSON text and each int64 field is a BigInt.
// JSON.parse rounds numbers, reorders keys and drops duplicate ones.
export function parsePage(text) {
  const page = JSON.parse(text);
  const { records } = page;
  // keys has the current key of each enclosing object or array.
  const keys = [];
  let recordIndex = -1;
  let previous = "";
  let valueStart = 0;
  for (const { 0: token, index } of text.matchAll(TOKEN_PATTERN)) {
    const isInRecords = keys[0] === "records";
    const isInRecord = isInRecords && keys.length === RECORD_DEPTH;
    const isInFields = isInRecords && keys.length === RECORD_DEPTH + 1 && keys.at(-2) === "fields";
    if (isInRecord && keys.at(-1) === "payload" && (token === "," || token === "}")) {
      records[recordIndex].payload = text.slice(valueStart, index);
    }
    if (token === "{" || token === "[") {
      if (keys.push(null) === RECORD_DEPTH && isInRecords) recordIndex++;
    } else if (token === "}" || token === "]") {
      keys.pop();
    } else if (token === ":") {
      keys[keys.length - 1] = JSON.parse(previous);
      if (isInRecord) valueStart = index + 1;
    } else if (isInFields && /^-?\d+$/.test(token)) {
      records[recordIndex].fields[keys.at(-1)] = BigInt(token);
    }
    previous = token;
  }
  return page;
}
