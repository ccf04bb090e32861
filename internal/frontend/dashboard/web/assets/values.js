// Shows stored values. Ids and keywords are compared exactly, so they must not be taken for other ones.

import { createElement } from "./dom.js";

const STRING_PATTERN = /"([^"\\]*(?:\\.[^"\\]*)*)("?)/;
const ESCAPE_PATTERN = /(\\u[\da-f]{4}|\\.)/;
// A joiner changes the look of an emoji, and of the letters of scripts such as Arabic and Devanagari.
const VISIBLE_JOINER_PATTERN = /\p{RGI_Emoji}|(?<=[\p{sc=Arabic}\p{sc=Syriac}\u0900-\u0dff])[\u200c\u200d](?=\p{L})/v;
const INVISIBLE_PATTERN = new RegExp(`${VISIBLE_JOINER_PATTERN.source}|((?! )[\\p{C}\\p{Z}])`, "gv");
const escapeUnit = (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;

const escapeInvisible = (text) =>
  text.replace(INVISIBLE_PATTERN, (match, invisible) => (invisible ? match.split("").map(escapeUnit).join("") : match));

// Quotes text that could be taken for other text or for a list, and escapes its invisible characters.
export function formatText(text) {
  return /^$|^["[ ]| $/.test(text) || escapeInvisible(text) !== text ? escapeInvisible(JSON.stringify(text)) : text;
}

// Keeps right-to-left text from reordering what surrounds it.
export const createIsolatedText = (text) => createElement("bdi", {}, text);

// An escape reads from left to right in a string of either direction.
const createStringContent = (content) => createElement("bdi", {},
  ...content.split(ESCAPE_PATTERN).map((part, index) => (index % 2 === 1 ? createElement("span", { dir: "ltr" }, part) : part)));

// Isolates the content of each string, so that right-to-left text cannot reorder the JSON around it.
export function createJsonText(json) {
  const parts = json.replace(/\p{Bidi_Control}/gu, escapeUnit).split(STRING_PATTERN);
  const children = parts.flatMap((part, index) => (index % 3 === 1 ? ['"', createStringContent(part)] : part));
  return createElement("span", {}, ...children);
}

// The value of a text field is shown as it was written.
export function createValueText(value, isTextField = false) {
  if (typeof value === "object") return createJsonText(escapeInvisible(JSON.stringify(value)));
  if (typeof value === "string" && !isTextField && formatText(value) !== value) return createJsonText(formatText(value));
  const text = String(value ?? "");
  return createElement("span", {}, ...(text ? [createIsolatedText(text)] : []));
}
