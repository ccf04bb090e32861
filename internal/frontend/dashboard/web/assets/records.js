// Parses the response of a query or search without changing a value.

const TOKEN_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]:,]|[^\s"{}[\]:,]+/g;
const RECORD_DEPTH = 3;

// Returns the records, in which payload is its JSON text and each int64 field is a BigInt.
// JSON.parse rounds numbers, reorders keys and drops duplicate ones.
export function parseRecords(text) {
  const { records } = JSON.parse(text);
  // keys has the current key of each enclosing object or array.
  const keys = [];
  let recordIndex = -1;
  let previous = "";
  let valueStart = 0;
  for (const { 0: token, index } of text.matchAll(TOKEN_PATTERN)) {
    const isInRecord = keys.length === RECORD_DEPTH;
    if (isInRecord && keys.at(-1) === "payload" && (token === "," || token === "}")) {
      records[recordIndex].payload = text.slice(valueStart, index);
    }
    if (token === "{" || token === "[") {
      if (keys.push(null) === RECORD_DEPTH) recordIndex++;
    } else if (token === "}" || token === "]") {
      keys.pop();
    } else if (token === ":") {
      keys[keys.length - 1] = JSON.parse(previous);
      if (isInRecord) valueStart = index + 1;
    } else if (keys[RECORD_DEPTH - 1] === "fields" && /^-?\d+$/.test(token)) {
      records[recordIndex].fields[keys.at(-1)] = BigInt(token);
    }
    previous = token;
  }
  return records;
}
