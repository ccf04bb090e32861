// Shows stored values as text that cannot be taken for other text.

import { createElement } from "./dom.js";

const STRING_PATTERN = /"([^"\\]*(?:\\.[^"\\]*)*)("?)/;
const escapeUnit = (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;

// Quotes text that could be taken for other text or for a list, and escapes its invisible characters.
export function formatText(text) {
  const invisiblePattern = /(?! )[\p{C}\p{Z}]/gu;
  if (!/^$|^["[ ]| $/.test(text) && text.search(invisiblePattern) < 0) return text;
  return JSON.stringify(text).replace(invisiblePattern, (character) => character.split("").map(escapeUnit).join(""));
}

// Isolates the content of each string, so that right-to-left text cannot reorder the JSON around it.
export function createJsonText(json) {
  const parts = json.replace(/\p{Bidi_Control}/gu, escapeUnit).split(STRING_PATTERN);
  const children = parts.flatMap((part, index) => (index % 3 === 1 ? ['"', createElement("bdi", {}, part)] : part));
  return createElement("span", {}, ...children);
}

export function createValueText(value) {
  if (typeof value === "object") return createJsonText(JSON.stringify(value));
  const text = typeof value === "string" ? formatText(value) : String(value ?? "");
  return createElement("span", {}, ...(text ? [createElement("bdi", {}, text)] : []));
}
